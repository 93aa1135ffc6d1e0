"""PNG, JPEG, TIFF and BMP files, upright and with higher always brighter. Pages become channels."""

import functools
from pathlib import Path

import numpy as np
from PIL import ExifTags, Image, ImageOps, ImageSequence

from farpoint.errors import SetupError
from farpoint.importers import units
from farpoint.importers.grid import Array, Grid
from farpoint.importers.reading import reading
from farpoint.importers.scan import Meaning, Scan

_FORMATS = ("PNG", "JPEG", "TIFF", "BMP")
_GREY_MODES = ("1", "L", "LA", "I", "F")
_SIGNED = 2
_WHITE_IS_ZERO = 0


def read_picture(path: Path) -> Scan:
    with reading(path), Image.open(path, formats=_FORMATS) as image:
        # Not the PNG class's own method, which decodes the whole picture.
        tags = Image.Image.getexif(image)
        _check_depth(image, tags, path)
        orientation = tags.get(ExifTags.Base.Orientation, 1)
        # Pillow already gives a TIFF's upright size.
        is_swapped = orientation in (5, 6, 7, 8) and image.format != "TIFF"
        grid = Grid.of_picture(image.size if is_swapped else image.size[::-1])
        is_deep = image.mode.startswith("I;16")
        is_colour = not (is_deep or image.mode in _GREY_MODES)
        unit = units.RANGES[16] if is_deep else "" if image.mode in ("I", "F") else units.RANGES[8]
        return Scan(
            path,
            _pages(image) * (3 if is_colour else 1),
            grid,
            functools.partial(_read, path, is_colour),
            Meaning(units=unit, is_colour=is_colour),
            has_exif_turn=orientation in range(2, 9),
            read_classes=functools.partial(_read, path, None) if image.mode in ("P", "1") else None,
        )


def _pages(image: Image.Image) -> int:
    # The further pictures in a camera's JPEG file are previews.
    return 1 if image.format == "MPO" else getattr(image, "n_frames", 1)


def _check_depth(image: Image.Image, tags: Image.Exif, path: Path) -> None:
    """Pillow would cut these to eight unsigned bits."""
    stored = str(getattr(image, "tile", ""))
    is_deep = ";16" in stored or 16 in np.ravel(tags.get(ExifTags.Base.BitsPerSample, 8))
    if is_deep and image.format != "BMP" and not image.mode.startswith(("I", "F")):
        raise SetupError(f"{path} has 16-bit colours: save it with 8, or as grey, or as NRRD")
    if image.mode == "L" and _SIGNED in np.ravel(tags.get(ExifTags.Base.SampleFormat, 1)):
        raise SetupError(f"{path} has signed 8-bit values: save it with 16 bits")


def _read(path: Path, is_colour: bool | None) -> Array:
    """With `is_colour` None, gives the stored numbers."""
    with Image.open(path, formats=_FORMATS) as image:
        # Decoding a PNG does not look at the checksums of its values.
        image.verify()
    # Given a path, Pillow 11 maps a TIFF that is to be turned with the wrong shape.
    with path.open("rb") as file, Image.open(file, formats=_FORMATS) as image:
        pages = zip(range(_pages(image)), ImageSequence.Iterator(image), strict=False)
        return np.concatenate([_page(page, is_colour, path) for _, page in pages])


def _page(page: Image.Image, is_colour: bool | None, path: Path) -> Array:
    photometric = page.getexif().get(ExifTags.Base.PhotometricInterpretation)
    # Pillow inverts only those of up to eight bits.
    is_inverted = page.format == "TIFF" and photometric == _WHITE_IS_ZERO
    page = ImageOps.exif_transpose(page)
    if is_colour is None:
        return np.asarray(page).astype(np.uint8)[None]
    if page.mode.startswith(("I", "F")):
        if is_inverted and not page.mode.startswith("I;16"):
            raise SetupError(f"{path} has zero for white but no value for black: save it again")
        return 65535 - np.asarray(page)[None] if is_inverted else np.asarray(page)[None]
    if page.has_transparency_data and np.asarray(page.convert("RGBA"))[..., 3].min() < 255:
        raise SetupError(f"{path} is partly transparent: save it on a background")
    values = np.asarray(page.convert("RGB" if is_colour else "L"))
    return np.moveaxis(values, -1, 0) if is_colour else values[None]
