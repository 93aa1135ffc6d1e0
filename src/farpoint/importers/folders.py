"""Finds every scan under a folder, from the headers alone."""

import collections
import dataclasses
import fnmatch
import functools
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from farpoint.errors import SetupError
from farpoint.importers import workers
from farpoint.importers.reading import reading
from farpoint.importers.scan import Scan

if TYPE_CHECKING:
    from farpoint.importers.formats.dicom_headers import Series, Slice

_HIDDEN = re.compile(r"\..*|__MACOSX|DICOMDIR", re.IGNORECASE)
# Only these are passed over. Skipping every unreadable file could drop a damaged scan unseen.
_COMPANION = re.compile(
    r"README|LICEN[CS]E|VERSION|CHANGES|LOCKFILE|Thumbs\.db"
    r"|.*\.(bval|bvec|cff|csv|dll|docx?|exe|html?|inf|ini|json|log|md|ods|pdf|rst|tsv(\.gz)?|txt"
    r"|xls[bmx]?|xml|ya?ml)",
    re.IGNORECASE,
)
_NOT_SUBJECTS = ("code", "derivatives", "phenotype", "sourcedata", "stimuli")
"""The folders that BIDS keeps beside its subjects'."""
_NIFTI = (".nii", ".nii.gz")
_DETACHED = (".nhdr", ".mhd")
_ITK = (".nrrd", ".mha", *_DETACHED)
_PICTURES = (".png", ".jpg", ".jpeg", ".tif", ".tiff", ".bmp")
_JOBS_MIN = 100
_JOB_ENTRIES_MAX = 32


@dataclasses.dataclass(frozen=True)
class Found:
    scan: Scan
    is_one_file: bool = True
    series: "Series | None" = None
    description: str = ""
    patterns: tuple[int, ...] = ()
    """The numbers of those that it matches."""
    is_localiser: bool = False


def find_scans(folder: Path, patterns: Sequence[str] = ()) -> tuple[list[Found], list[Path]]:
    """The scans that match a pattern, if there are any, and the loose files that match none.

    Every subfolder and every DICOM patient must have a scan.
    """
    entries = _entries(folder)
    if any(entry.name.startswith("sub-") and entry.is_dir() for entry in entries):
        entries = [entry for entry in entries if entry.name not in _NOT_SUBJECTS]
    a_job = max(min(len(entries) // _JOBS_MIN, _JOB_ENTRIES_MAX), 1)
    jobs = [entries[start : start + a_job] for start in range(0, len(entries), a_job)]
    read = functools.partial(_read_headers, folder, patterns)
    # The first job loads the format's library, so its time says nothing of the rest.
    found, loose = read(jobs[0]) if jobs else ([], [])
    for scans, slices in workers.in_order(read, jobs[1:], workers.available()):
        found += scans
        loose += slices
    files = (each for each in entries if patterns and _is_whole_scan(each) and not each.is_dir())
    unmatched = [each for each in files if not _matching(patterns, each, folder)]
    return _some(found + _series(loose, folder, patterns), folder, patterns), unmatched


def _is_whole_scan(path: Path) -> bool:
    return path.name.lower().endswith((*_NIFTI, *_ITK, *_PICTURES))


def _read_headers(
    root: Path, patterns: Sequence[str], entries: list[Path]
) -> tuple[list[Found], list["Slice"]]:
    """The slices of loose files come back as they are, since other jobs have more of them."""
    found, loose = _read_files((each for each in entries if not each.is_dir()), root, patterns)
    for folder in filter(Path.is_dir, entries):
        scans, slices = _read_files(_files(folder), root, patterns)
        found += _some(scans + _series(slices, root, patterns), folder, patterns)
    return found, loose


def _read_files(
    files: Iterable[Path], root: Path, patterns: Sequence[str]
) -> tuple[list[Found], list["Slice"]]:
    # Each format's library is loaded only when a file needs it.
    found, slices = [], []
    for path in files:
        if not _is_whole_scan(path):
            from farpoint.importers.formats.dicom_headers import read_slices

            slices += read_slices(path)
        elif (matched := _matching(patterns, path, root)) or not patterns:
            found.append(Found(_read_file(path), patterns=matched))
    return found, slices


def _read_file(path: Path) -> Scan:
    if path.name.lower().endswith(_NIFTI):
        from farpoint.importers.formats.nifti import read_nifti

        return read_nifti(path)
    if path.name.lower().endswith(_ITK):
        from farpoint.importers.formats.itk import read_itk

        return read_itk(path)
    from farpoint.importers.formats.pictures import read_picture

    return read_picture(path)


def _series(slices: Sequence["Slice"], root: Path, patterns: Sequence[str]) -> list[Found]:
    if not slices:
        return []
    from farpoint.importers.formats.dicom_series import read_series
    from farpoint.importers.formats.dicom_studies import scans_proper

    by_series: dict[tuple[Series, tuple[int, ...]], list[Slice]] = {}
    proper = scans_proper(slices)
    for each in proper:
        if (numbers := _matching(patterns, each.path, root, each.description)) or not patterns:
            by_series.setdefault((each.series, numbers), []).append(each)
    studies = {(series.patient, series.study) for series, _ in by_series}
    patients = collections.Counter(patient for patient, _ in studies)
    for each in proper if studies else ():
        patient, study = each.series.patient, each.series.study
        # Studies that share an ID may be of different people, as after anonymising.
        is_spare = patients[patient] and (
            each.path.parent != root or (patient and patients[patient] == 1)
        )
        if (patient, study) not in studies and not is_spare:
            raise SetupError(
                f"nothing of the {'study' if patients[patient] else 'patient'} of {each.path} "
                f"matches {' or '.join(map(repr, patterns))}: correct --match, or move it out"
            )
    return [
        Found(scan, is_one_file, series, first.description, numbers, first.is_localiser)
        for (series, numbers), members in by_series.items()
        for first in members[:1]
        for scan in read_series(members)
        for is_one_file in [not scan.grid.is_volume or first.path == members[-1].path]
    ]


def _matching(
    patterns: Sequence[str], path: Path, root: Path, description: str = ""
) -> tuple[int, ...]:
    if not patterns:
        return ()
    relative = path.relative_to(root)
    texts = [each.lower() for each in (str(relative), *relative.parts, description) if each]
    return tuple(at for at, each in enumerate(patterns) if fnmatch.filter(texts, each.lower()))


def _some(found: list[Found], folder: Path, patterns: Sequence[str]) -> list[Found]:
    if found:
        return found
    if patterns:
        raise SetupError(
            f"nothing in {folder} matches {' or '.join(map(repr, patterns))}: "
            "correct --match, or move that folder out"
        )
    raise SetupError(
        f"{folder} holds no scan (a report, plan or dose is not a scan): "
        "check the path, or move that folder out"
    )


def _entries(folder: Path) -> list[Path]:
    with reading(folder):
        entries = sorted(each for each in folder.iterdir() if not _is_companion(each))
    if headers := [each for each in entries if each.name.lower().endswith(_DETACHED)]:
        from farpoint.importers.formats.itk import data_file

        values = set(map(data_file, headers))
        return [each for each in entries if each not in values]
    return entries


def _is_companion(path: Path) -> bool:
    if _HIDDEN.fullmatch(path.name):
        return True
    # A folder or a DICOM file may be named anything, such as 0002.MD.
    if not _COMPANION.fullmatch(path.name) or path.is_dir():
        return False
    if not path.is_file():
        return True
    with reading(path), path.open("rb") as file:
        return file.read(132)[128:] != b"DICM"


def _files(folder: Path) -> Iterator[Path]:
    for entry in _entries(folder):
        yield from _files(entry) if entry.is_dir() else [entry]
