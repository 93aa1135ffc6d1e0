"""NIfTI files, scaled by their headers. Colours and axes past the third become channels."""

import functools
import json
import math
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
from isal import igzip
from nibabel.orientations import aff2axcodes
from numpy.lib import recfunctions

from farpoint.errors import SetupError
from farpoint.importers import units
from farpoint.importers.grid import Array, Grid
from farpoint.importers.reading import reading
from farpoint.importers.scan import Meaning, Scan, scan_name, towards_ras

_MILLIMETRES = {1: 1000.0, 3: 0.001}
"""By the header's code for metres and microns. Writers that leave it unset mean millimetres."""
_TEMPLATE_CODE_MIN = 3
_CLASS_STEP_MAX = 0.5


def read_nifti(path: Path) -> Scan:
    with reading(path):
        image = nibabel.loadsave.load(path)
        if not isinstance(image, nibabel.nifti1.Nifti1Image):
            raise SetupError(f"{path} holds no volume: move it out of the folder")
        colours = image.get_data_dtype().names or ()  # type: ignore[no-untyped-call]
        if len(colours) > 3:
            raise SetupError(f"{path} holds transparency: save it as RGB")
        spatial = (*image.shape, 1, 1)[:3]
        channels = math.prod(image.shape[3:]) * (len(colours) or 1)
        meaning = Meaning(units=units.RANGES[8], is_colour=True) if colours else _sidecar(path)
        read = functools.partial(_read, path, type(image), spatial)
        step = abs(float(getattr(image.dataobj, "slope", 1)))
        is_fine = step <= _CLASS_STEP_MAX and not colours
        whole = functools.partial(_read_whole, read, step) if is_fine else None
        grid = _grid(image, spatial, path)
        return towards_ras(Scan(path, channels, grid, read, meaning, read_classes=whole))


def _read_whole(read: Callable[[], Array], step: float) -> Array:
    """nibabel spreads a mask over all of an integer type's steps, so class 2 comes back as 1.99."""
    values = read()
    whole = np.rint(values)
    is_nearest = np.allclose(values, whole, rtol=1e-6, atol=step / 2)
    # Fractions that were rounded to such steps lie near whole numbers only if they are tiny.
    return whole if is_nearest and len(np.unique(whole)) == len(np.unique(values)) else values


def _read(path: Path, kind: type[nibabel.nifti1.Nifti1Image], spatial: tuple[int, ...]) -> Array:
    # Read to the end: nibabel stops short of the checksum that closes a gzip file.
    content = path.read_bytes()
    if path.suffix.lower() == ".gz":
        content = igzip.decompress(content)  # type: ignore[no-untyped-call]
    values = np.asarray(kind.from_bytes(content).dataobj)
    if values.dtype.names:
        values = recfunctions.structured_to_unstructured(values)
    return np.moveaxis(values.reshape(*spatial, -1), -1, 0)


def _grid(image: Any, spatial: tuple[int, ...], path: Path) -> Grid:
    scale = _MILLIMETRES.get(int(image.header["xyzt_units"]) % 8, 1.0)
    forms = [image.get_sform(coded=True), image.get_qform(coded=True)]
    grids = [Grid(spatial, np.diag([*[scale] * 3, 1]) @ form) for form, code in forms if code]
    if not grids:
        raise SetupError(
            f"{path} states no orientation, so left and right are unknown: "
            "set its sform or qform, or convert it from DICOM again"
        )
    if len(grids) == 2 and (topic := _contradiction(grids[0], grids[1], forms[0][1], forms[1][1])):
        raise SetupError(
            f"{path} has an sform and a qform that disagree on {topic}: clear the wrong one"
        )
    return grids[0]


def _contradiction(sform: Grid, qform: Grid, sform_code: int, qform_code: int) -> str | None:
    """Forms with different codes lead to different spaces, so they may differ by a registration."""
    if np.linalg.det(sform.affine) * np.linalg.det(qform.affine) <= 0:
        return "left and right"
    if qform.matches(sform):
        return None
    if len({aff2axcodes(each.affine) for each in (sform, qform)}) > 1:  # type: ignore[no-untyped-call]
        return "which way the axes point"
    # A qform cannot hold a shear, and a template has a size of its own.
    if sform.is_sheared() or (sform_code != qform_code and sform_code >= _TEMPLATE_CODE_MIN):
        return None
    if not np.allclose(sform.spacing, qform.spacing, rtol=0.01):
        return "the voxels' size"
    return "where the scan lies" if sform_code == qform_code else None


def _sidecar(path: Path) -> Meaning:
    """dcm2niix and BIDS keep the modality and the units in a JSON file of the same name."""
    sidecar = path.with_name(scan_name(path.name) + ".json")
    if not sidecar.is_file():
        return Meaning()
    with reading(sidecar):
        stated = json.loads(sidecar.read_bytes())
    if not isinstance(stated, dict):
        return Meaning()
    modality = units.modality_named(str(stated.get("Modality", "")))
    unit = units.unit_named(str(stated.get("Units", ""))) or ("HU" if modality == "CT" else None)
    return Meaning(modality, unit)
