"""NIfTI files, scaled by their headers. Axes past the third become channels."""

import functools
import gzip
import math
from pathlib import Path

import nibabel
import numpy as np

from farpoint.errors import SetupError
from farpoint.importers.reading import reading
from farpoint.importers.scan import Array, Scan, scan_name, towards_ras


def is_nifti(path: Path) -> bool:
    return path.name.lower().endswith((".nii", ".nii.gz"))


def read_nifti(path: Path) -> Scan:
    with reading(path):
        image = nibabel.loadsave.load(path)
        if not isinstance(image, nibabel.nifti1.Nifti1Image):
            raise SetupError(f"{path} holds no volume: move it out of the folder")
        if image.get_data_dtype().names:  # type: ignore[no-untyped-call]
            raise SetupError(f"{path} holds packed colours: save them along a fourth axis")
        kind, spatial = type(image), (*image.shape, 1, 1)[:3]
        read = functools.partial(_read, path, kind, spatial)
        scan = Scan(scan_name(path.name), path, (math.prod(image.shape[3:]), *spatial), read)
        return towards_ras(scan, _affine(image, path))


def _read(path: Path, kind: type[nibabel.nifti1.Nifti1Image], spatial: tuple[int, ...]) -> Array:
    # Read to the end: nibabel stops short of the checksum that closes a gzip file.
    content = path.read_bytes()
    content = gzip.decompress(content) if path.suffix.lower() == ".gz" else content
    values = np.asarray(kind.from_bytes(content).dataobj)
    return np.moveaxis(values.reshape(*spatial, -1), -1, 0)


def _affine(image: nibabel.nifti1.Nifti1Image, path: Path) -> Array:
    forms = [image.get_sform(coded=True), image.get_qform(coded=True)]  # type: ignore[no-untyped-call]
    stated: list[Array] = [affine for affine, code in forms if code]
    if not stated:
        raise SetupError(
            f"{path} states no orientation, so left and right are unknown: "
            "set its sform or qform, or convert it from DICOM again"
        )
    if np.linalg.det(stated[0]) * np.linalg.det(stated[-1]) < 0:
        raise SetupError(
            f"{path} has an sform and a qform that disagree on left and right: clear the wrong one"
        )
    return stated[0]
