"""PNG, JPEG, TIFF and BMP files, upright and with higher always brighter. Pages become channels."""

import functools
import re
import zlib
from pathlib import Path

import numpy as np
from PIL import ExifTags, Image, ImageOps, ImageSequence

from farpoint.errors import SetupError
from farpoint.importers import units
from farpoint.importers.formats import jpeg
from farpoint.importers.grid import Array, Grid
from farpoint.importers.reading import reading
from farpoint.importers.scan import Meaning, Scan

_FORMATS = ("PNG", "JPEG", "TIFF", "BMP")
_GREY_MODES = ("1", "L", "LA", "I", "F")
_SIGNED = 2
_UNSIGNED = 1
_WHITE_IS_ZERO = 0
_PNG_METADATA = re.compile(b"eXIf|tEXt|zTXt|iTXt")


def read_picture(path: Path) -> Scan:
    with reading(path), Image.open(path, formats=_FORMATS) as image:
        stored = str(getattr(image, "tile", ""))
        # A PNG's tags may follow its pixels, and Pillow looks there only by decoding it all.
        is_bare = image.format == "PNG" and not _PNG_METADATA.search(path.read_bytes())
        tags = Image.Exif() if is_bare else image.getexif()
        _check_depth(image, stored, tags, path)
        _check_description(image, tags, path)
        orientation = tags.get(ExifTags.Base.Orientation, 1)
        # Pillow already gives a TIFF's upright size.
        is_swapped = orientation in (5, 6, 7, 8) and image.format != "TIFF"
        grid = Grid.of_picture(image.size if is_swapped else image.size[::-1])
        is_deep = image.mode.startswith("I;16")
        is_colour = not (is_deep or image.mode in _GREY_MODES)
        unit = units.RANGES[16] if is_deep else "" if image.mode in ("I", "F") else units.RANGES[8]
        palette, codec = functools.partial(_palette, path), image.info.get("compression")
        return Scan(
            path,
            _pages(image) * (3 if is_colour else 1),
            grid,
            functools.partial(_read, path, is_colour),
            Meaning(units=unit, is_colour=is_colour),
            has_exif_turn=orientation in range(2, 9),
            read_classes=functools.partial(_read, path, None) if image.mode in ("P", "1") else None,
            read_palette=None if is_colour and image.mode != "P" else palette,
            is_lossy=image.format in ("JPEG", "MPO") or codec in ("jpeg", "tiff_jpeg", "webp"),
        )


def _palette(path: Path) -> dict[str, str]:
    """The colour of each number that is used. Without a palette, zero is black."""
    with reading(path), Image.open(path, formats=_FORMATS) as image:
        if image.mode != "P":
            return {"class 0": "#000000"} | ({"class 1": "#ffffff"} if image.mode == "1" else {})
        colours = bytes(image.getpalette() or ())
        used = (int(at) for at in np.flatnonzero(image.histogram()))
        return {f"class {at}": f"#{colours[3 * at : 3 * at + 3].hex()}" for at in used}


def _check_description(image: Image.Image, tags: Image.Exif, path: Path) -> None:
    """ImageJ and tifffile keep there what TIFF's own tags do not say."""
    text = str(tags.get(ExifTags.Base.ImageDescription, "")) if image.format == "TIFF" else ""
    stated = dict(re.findall(r"^(\w+)=(.*)", text, re.MULTILINE)) if "ImageJ=" in text else {}
    if int(stated.get("images", 1)) > _pages(image) or '"truncated": true' in text:
        raise SetupError(f"{path} is a stack that lists only some of its pages: save it as NRRD")
    if "cf" in stated:
        raise SetupError(f"{path} has values that ImageJ calibrated: save it with 32 bits")


def _pages(image: Image.Image) -> int:
    # The further pictures in a camera's JPEG file are previews.
    return 1 if image.format == "MPO" else getattr(image, "n_frames", 1)


def _check_depth(image: Image.Image, stored: str, tags: Image.Exif, path: Path) -> None:
    """Pillow would cut these to eight unsigned bits."""
    is_deep = ";16" in stored or 16 in np.ravel(tags.get(ExifTags.Base.BitsPerSample, 8))
    if is_deep and image.format != "BMP" and not image.mode.startswith(("I", "F")):
        raise SetupError(f"{path} has 16-bit colours: save it with 8, or as grey, or as NRRD")
    if image.mode == "L" and _SIGNED in np.ravel(tags.get(ExifTags.Base.SampleFormat, 1)):
        raise SetupError(f"{path} has signed 8-bit values: save it with 16 bits")


def _check_bands(page: Image.Image, path: Path) -> None:
    """Pillow drops a TIFF's samples that are neither colour nor transparency."""
    count = page.getexif().get(ExifTags.Base.SamplesPerPixel, 1) if page.format == "TIFF" else 1
    if count > len({*page.getbands()} - {"X"}):
        raise SetupError(
            f"{path} has {count} values a pixel, which are not all colours: save each as a page "
            "of its own, or save it as NRRD"
        )


def _read(path: Path, is_colour: bool | None) -> Array:
    """With `is_colour` None, gives the stored numbers."""
    with Image.open(path, formats=_FORMATS) as image:
        # Decoding a PNG does not look at the checksums of its values.
        image.verify()
    # Given a path, Pillow 11 maps a TIFF that is to be turned with the wrong shape.
    with path.open("rb") as file, Image.open(file, formats=_FORMATS) as image:
        values, mode = [], image.mode
        for _, page in zip(range(_pages(image)), ImageSequence.Iterator(image), strict=False):
            if page.mode != mode:
                raise SetupError(f"{path} has pages of differing depth or colour: save them alike")
            _check_bands(page, path)
            _verify(page, path)
            values.append(_page(page, is_colour, path))
        return np.concatenate(values)


def _verify(page: Image.Image, path: Path) -> None:
    """The decoders make up what JPEG data lacks, and stop short of deflate's checksum."""
    if page.format in ("JPEG", "MPO"):
        jpeg.require_sound(path.read_bytes())
    codec = page.info.get("compression")
    if codec in ("jpeg", "tiff_adobe_deflate", "tiff_deflate"):
        tags, tag = page.getexif(), ExifTags.Base
        starts = np.ravel(tags.get(tag.StripOffsets) or tags[tag.TileOffsets])
        sizes = np.ravel(tags.get(tag.StripByteCounts) or tags[tag.TileByteCounts])
        with path.open("rb") as file:
            for start, size in zip(starts, sizes, strict=True):
                file.seek(start)
                if codec == "jpeg":
                    jpeg.require_sound(file.read(size), tags.get(tag.JPEGTables, b""))
                else:
                    zlib.decompress(file.read(size))


def _page(page: Image.Image, is_colour: bool | None, path: Path) -> Array:
    tags = page.getexif()
    photometric = tags.get(ExifTags.Base.PhotometricInterpretation)
    # Pillow takes these for signed.
    is_unsigned = page.format == "TIFF" and page.mode == "I"
    is_unsigned &= _UNSIGNED in np.ravel(tags.get(ExifTags.Base.SampleFormat, _UNSIGNED))
    # Pillow inverts only those of up to eight bits.
    is_inverted = page.format == "TIFF" and photometric == _WHITE_IS_ZERO
    page = ImageOps.exif_transpose(page)
    if is_colour is None:
        return np.asarray(page).astype(np.uint8)[None]
    if page.mode.startswith(("I", "F")):
        if is_inverted and not page.mode.startswith("I;16"):
            raise SetupError(f"{path} has zero for white but no value for black: save it again")
        if is_unsigned:
            return np.asarray(page).view(np.uint32)[None]
        return 65535 - np.asarray(page)[None] if is_inverted else np.asarray(page)[None]
    if page.has_transparency_data and np.asarray(page.convert("RGBA"))[..., 3].min() < 255:
        raise SetupError(f"{path} is partly transparent: save it on a background")
    values = np.asarray(page.convert("RGB" if is_colour else "L"))
    return np.moveaxis(values, -1, 0) if is_colour else values[None]
