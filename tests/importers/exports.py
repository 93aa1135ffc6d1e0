"""Writes small files as scanners and research tools do."""

import nibabel
import numpy as np
import pydicom
from PIL import Image

AXIAL = (1, 0, 0, 0, 1, 0)
VOLUME = np.arange(4 * 5 * 6, dtype=np.int16).reshape(4, 5, 6)
PIXELS = np.arange(20, dtype=np.uint16).reshape(4, 5)


def item(**tags):
    made = pydicom.Dataset()
    made.update(tags)
    return made


def write_dicom(path, pixels=PIXELS, photometric="MONOCHROME2", **tags):
    """A tag given as None is left out."""
    image = item(SOPClassUID=pydicom.uid.CTImageStorage, SOPInstanceUID="1.9", Modality="CT")
    image.SeriesInstanceUID = "1.1"
    image.set_pixel_data(pixels, photometric, 8 * pixels.itemsize)
    for keyword, value in tags.items():
        image.pop(keyword, None) if value is None else setattr(image, keyword, value)
    path.parent.mkdir(parents=True, exist_ok=True)
    image.save_as(path, enforce_file_format=True)
    return path


def write_series(folder, depths=(0, 1, 2), pixels=PIXELS, prefix="", changes=None, **tags):
    """Axial slices. `changes` maps a slice's index to tags of its own."""
    for index, depth in enumerate(depths):
        placed = {
            "ImagePositionPatient": [0, 0, depth],
            "ImageOrientationPatient": list(AXIAL),
            "PixelSpacing": [1, 1],
        }
        own = (changes or {}).get(index, {})
        write_dicom(folder / f"{prefix}{index}.dcm", pixels, **placed | tags | own)


def placed_at(spacing=(1, 1, 1), origin=(0, 0, 0)):
    return nibabel.affines.from_matvec(np.diag(spacing).astype(float), origin)


def write_nifti(path, values=VOLUME, affine=None):
    path.parent.mkdir(parents=True, exist_ok=True)
    nibabel.Nifti1Image(values, placed_at() if affine is None else affine).to_filename(path)


def write_picture(path, values, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    Image.fromarray(values).save(path, **options)


def corners(field):
    """The first voxel of each record's channels."""
    return field.flatten(2)[:, :, 0].tolist()


def write_nrrd(path, values, *fields, directions="(1,0,0) (0,1,0) (0,0,1)"):
    lines = [
        *("NRRD0005", "type: uchar", f"dimension: {values.ndim}", "encoding: raw"),
        f"sizes: {' '.join(map(str, values.shape))}",
        *("space: left-posterior-superior", f"space directions: {directions}", *fields, "", ""),
    ]
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes("\n".join(lines).encode() + values.astype(np.uint8).tobytes("F"))


def write_segments(path, *layers):
    """As 3D Slicer saves them. Each layer is its segments' names."""
    segments = [(at, *each) for at, names in enumerate(layers) for each in enumerate(names, 1)]
    fields = [
        f"Segment{number}_{key}:={value}"
        for number, segment in enumerate(segments)
        for key, value in zip(("Layer", "LabelValue", "Name"), segment, strict=True)
    ]
    values, kinds = np.ones((len(layers), 4, 4, 4)), "kinds: list domain domain domain"
    write_nrrd(path, values, kinds, *fields, directions="none (1,0,0) (0,1,0) (0,0,1)")
