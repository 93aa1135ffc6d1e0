"""Imports that are slow enough to be shared among processes."""

import itertools
import multiprocessing
import os
import signal
import subprocess
import sys
import time

import nibabel
import numpy as np
import psutil
import pydicom
import pytest
from pydicom.data import get_testdata_file

from farpoint import config
from farpoint.errors import SetupError
from farpoint.importers import fitting, workers
from tests.store.helpers import files

pytestmark = pytest.mark.usefixtures("two_workers")


def write_volumes(folder, count):
    """Of several types, so that one place in the shared memory holds each in turn."""
    volumes = np.random.default_rng(0).uniform(0, 200, (count, 3, 4, 5))
    types = itertools.cycle(["uint8", ">i2", "float32", "float64", "int32"])
    typed = [volume.astype(dtype) for volume, dtype in zip(volumes, types, strict=False)]
    for number, volume in enumerate(typed):
        nibabel.save(nibabel.Nifti1Image(volume, np.eye(4)), folder / f"{number:03}.nii.gz")
    return np.stack(typed)[:, None]


@pytest.mark.parametrize("pad_value", [-7.0, 0.1])
def test_records_keep_their_order_and_every_bit(imported, scans, pad_value):
    volumes = write_volumes(scans, 203)
    options = {"pad_values": {"scans": pad_value}, "dtypes": {"scans": "float64"}}
    stored = imported(scans, size=(3, 6, 5), **options)["scans"]
    padding = [(0, 0)] * 3 + [(1, 1), (0, 0)]
    assert np.array_equal(stored, np.pad(volumes, padding, constant_values=pad_value))
    assert not multiprocessing.active_children()


def test_a_series_is_widened_at_the_first_slice_that_float32_would_round(imported, scans):
    image = pydicom.dcmread(get_testdata_file("CT_small.dcm"))
    slopes = [1, 1, 0.1, 1]
    for name in "abcd":
        (scans / name).mkdir()
        for index, slope in enumerate(slopes):
            image.ImagePositionPatient, image.RescaleSlope = [0, 0, index], slope
            image.save_as(scans / name / f"{index}.dcm")
    expected = image.pixel_array.T[::-1, ::-1, None] * np.array(slopes) + image.RescaleIntercept
    for record in imported(scans, dtypes={"scans": "float64"})["scans"]:
        assert np.array_equal(record[0], expected)


def test_a_worker_names_the_damaged_file_and_nothing_is_stored(imported, steward, scans):
    write_volumes(scans, 100)
    for name in ("070.nii.gz", "090.nii.gz"):
        content = (scans / name).read_bytes()
        (scans / name).write_bytes(content[:-8] + bytes(4) + content[-4:])
    with pytest.raises(SetupError, match=r"070\.nii\.gz"):
        imported(scans)
    assert files(*steward._config.stores) == []
    assert not multiprocessing.active_children()


@pytest.mark.parametrize("order", list(itertools.permutations((1, 2, 3))))
def test_a_large_volume_is_copied_in_any_axis_order(order):
    source = np.arange(2 * 70 * 80 * 100).reshape(2, 70, 80, 100)[:, ::-1].transpose(0, *order)
    target = np.empty(source.shape)
    fitting._copy(source, target)
    assert np.array_equal(target, source)


def test_a_worker_that_dies_gives_an_error():
    with pytest.raises(SetupError, match="died"):
        list(workers._in_workers(os._exit, [1, 1, 1], 2))


def test_workers_load_no_pytorch_and_exit_when_their_parent_is_killed():
    program = """if True:
        import sys, time
        from farpoint.importers import fitting, folders, workers
        for _ in workers._in_workers(time.sleep, [0, 600, 600], 2):
            print("torch" in sys.modules, flush=True)
    """
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE) as parent:
        answer = parent.stdout.readline()
        children = psutil.Process(parent.pid).children()
        parent.kill()
    assert (answer, len(children) >= 2) == (b"False\n", True)
    deadline = time.monotonic() + 60
    while any(map(is_alive, children)):
        assert time.monotonic() < deadline
        time.sleep(0.05)


@pytest.mark.parametrize("results_before", [1, 3])
def test_ctrl_c_pressed_again_and_again_ends_it_quietly(results_before):
    program = f"""if True:
        import os, signal, threading, time
        from farpoint.importers import workers

        def press():
            for _ in range(3):
                time.sleep(0.03)
                os.killpg(0, signal.SIGINT)

        workers.ALONE_S = workers.WORTH_WORKERS_S = 0
        try:
            for count, _ in enumerate(workers.in_order(time.sleep, [0.3] * 40, 2), 1):
                if count == {results_before}:
                    threading.Thread(target=press).start()
        except KeyboardInterrupt:
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            print("stopped")
    """
    pipe, command = subprocess.PIPE, [sys.executable, "-c", program]
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, start_new_session=True) as importer:
        try:
            assert importer.communicate(timeout=20) == (b"stopped\n", b"")
        except subprocess.TimeoutExpired:
            os.killpg(importer.pid, signal.SIGKILL)
            raise


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize("limit", ["usable_cores", "usable_memory_bytes"])
def test_a_container_s_limits_bound_the_workers(monkeypatch, limit):
    monkeypatch.undo()
    monkeypatch.setattr(config, limit, lambda: 1)
    assert workers.available() == 1


def test_scans_are_fitted_one_by_one_in_a_container_with_little_memory(
    imported, scans, monkeypatch
):
    counts = []

    def in_order(work, jobs, count):
        counts.append(count)
        yield from map(work, jobs)

    monkeypatch.setattr(config, "usable_memory_bytes", lambda: 200 << 20)
    monkeypatch.setattr(workers, "in_order", in_order)
    assert len(write_volumes(scans, 4)) == len(imported(scans)["scans"])
    assert counts[-1] == 1
