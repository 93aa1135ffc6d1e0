"""A caught error that is in a reference cycle keeps every caller's variables until a collection."""

import gc
import types
from pathlib import Path

from farpoint import site
from tests.simulation.run import run_seed


def tracebacks_at_sites():
    every = (each for each in gc.get_objects() if type(each) is types.TracebackType)
    folder = str(Path(site.__file__).parent)
    return {each for each in every if each.tb_frame.f_code.co_filename.startswith(folder)}


def test_no_wait_or_failure_at_a_site_leaves_its_frames_in_a_cycle():
    gc.disable()
    try:
        before = tracebacks_at_sites()
        counts = [run_seed(seed) for seed in [31000835, *range(1000, 1150)]]
        left = {each.tb_frame.f_code.co_qualname for each in tracebacks_at_sites() - before}
    finally:
        gc.enable()
    assert sum(each["errors"] for each in counts) > 100
    assert left == set()
