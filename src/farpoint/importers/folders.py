"""Finds the scans in a folder: each NIfTI file, DICOM subfolder or loose DICOM series is one."""

import dataclasses
import itertools
import re
from collections.abc import Iterator
from pathlib import Path

from farpoint.errors import SetupError
from farpoint.importers import workers
from farpoint.importers.dicom import Slice, read_series, read_slices
from farpoint.importers.nifti import is_nifti, read_nifti
from farpoint.importers.reading import reading
from farpoint.importers.scan import Scan, scan_name

# Only these are passed over. Skipping every unreadable file could drop a damaged scan unseen.
_COMPANION = re.compile(
    r"\..*|__MACOSX|DICOMDIR|README|LICENSE|VERSION|Thumbs\.db"
    r"|.*\.(bval|bvec|csv|html?|ini|json|log|md|pdf|tsv|txt|xlsx?|xml)",
    re.IGNORECASE,
)
_JOBS_MIN = 100
_JOB_ENTRIES_MAX = 32


def find_scans(folder: Path) -> list[Scan]:
    """The scans in name order, from their headers alone."""
    scans = []
    loose: dict[str, list[Slice]] = {}
    entries = _entries(folder)
    a_job = max(min(len(entries) // _JOBS_MIN, _JOB_ENTRIES_MAX), 1)
    jobs = [entries[start : start + a_job] for start in range(0, len(entries), a_job)]
    for found in workers.in_order(_read_headers, jobs, workers.available()):
        for each in found:
            if isinstance(each, Scan):
                scans.append(each)
            else:
                loose.setdefault(each.series, []).append(each)
    for series, slices in loose.items():
        path = slices[0].path
        if path == slices[-1].path:
            scans.append(read_series(scan_name(path.name), path, slices))
        else:
            name = folder.resolve().name if len(loose) == 1 else series
            scans.append(read_series(name, path, slices))
    if not scans:
        raise SetupError(f"{folder} holds no NIfTI or DICOM files: check the path")
    scans.sort(key=lambda scan: scan.name)
    for before, after in itertools.pairwise(scans):
        if before.name == after.name:
            raise SetupError(f"{before.path} and {after.path} have one name: remove or rename one")
    return scans


def _read_headers(entries: list[Path]) -> list[Scan | Slice]:
    found: list[Scan | Slice] = []
    for entry in entries:
        if entry.is_dir():
            found.append(_subfolder(entry))
        else:
            found += [read_nifti(entry)] if is_nifti(entry) else read_slices(entry)
    return found


def _subfolder(folder: Path) -> Scan:
    files = list(_files(folder))
    if not files:
        raise SetupError(f"{folder} holds no scan: add it, or remove the folder")
    if not any(map(is_nifti, files)):
        slices = [each for file in files for each in read_slices(file)]
        return read_series(folder.name, folder, slices)
    if len(files) > 1:
        raise SetupError(f"{folder} holds more than one scan: put each kind in a folder of its own")
    return dataclasses.replace(read_nifti(files[0]), name=folder.name)


def _entries(folder: Path) -> list[Path]:
    with reading(folder):
        return sorted(entry for entry in folder.iterdir() if not _COMPANION.fullmatch(entry.name))


def _files(folder: Path) -> Iterator[Path]:
    for entry in _entries(folder):
        yield from _files(entry) if entry.is_dir() else [entry]
