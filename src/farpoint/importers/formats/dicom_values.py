"""From the numbers that a DICOM file stores to the values that they stand for."""

import functools
import math
import re
import warnings
from typing import Any

import numpy as np
import pydicom
from pydicom import uid
from pydicom.encaps import generate_frames
from pydicom.pixels.processing import apply_color_lut, apply_modality_lut

from farpoint.importers import units
from farpoint.importers.formats import jpeg
from farpoint.importers.grid import Array
from farpoint.importers.scan import Meaning

AIR_HU = -1024.0
_TISSUE_HU = (-1000, 3071)
_SUV_UNITS = {"LBM": "SUVlbm", "LBMJAMES128": "SUVlbm", "LBMJANMA": "SUVlbm", "IBW": "SUVibw"}
_PICTURE_MODALITIES = ("DX", "IO", "MG", "PX", "RF", "US", "XA")
"""Their values fill the bits that are stored, so 12 bits and 14 are different scales."""
_START_OF_TILE, _END_OF_IMAGE = b"\xff\x90", b"\xff\xd9"
_RLE_LENGTHS = re.compile(r"RLE segment.* ([0-9]+) vs\. ([0-9]+) bytes")
_RLE_PADDING_MAX = 2
_tag = functools.cache(pydicom.tag.Tag)


def about(dataset: pydicom.Dataset, frame: int, macro: str) -> Any:
    """Where a frame's attributes are: an enhanced file nests them, per frame or for all frames."""
    items = _nested(dataset, frame, macro)
    return items[0] if items else dataset


def numbers(attributes: pydicom.Dataset, keyword: str) -> tuple[float, ...]:
    value = _value(attributes, keyword)
    if value is None or value == "":
        return ()
    found = (float(value),) if isinstance(value, int | float | str) else tuple(map(float, value))
    if not all(map(math.isfinite, found)):
        raise ValueError(f"its {keyword} is not a number")
    return found


def meaning_of(dataset: pydicom.Dataset, frame: int) -> Meaning:
    modality = units.modality_named(str(_value(dataset, "Modality") or ""))
    if _value(dataset, "SegmentSequence"):
        return Meaning("SEG")
    if dataset.PhotometricInterpretation == "PALETTE COLOR":
        return Meaning(modality, units.RANGES[8], is_colour=True)
    if dataset.SamplesPerPixel == 3:
        return Meaning(modality, units.RANGES[dataset.BitsStored], is_colour=True)
    return Meaning(modality, _units(dataset, frame, modality))


def stored_frames(dataset: pydicom.Dataset) -> Array:
    """[frames, rows, columns, samples], with colours as RGB."""
    syntax = dataset.file_meta.TransferSyntaxUID
    is_jpeg_2000 = syntax in uid.JPEG2000TransferSyntaxes
    if not (is_jpeg_2000 or syntax in (*uid.JPEGTransferSyntaxes, *uid.JPEGLSTransferSyntaxes)):
        is_high = (_value(dataset, "HighBit") or 0) >= (_value(dataset, "BitsStored") or math.inf)
        return _from_high_bits(dataset) if is_high else _decoded(dataset)
    if syntax == uid.JPEGBaseline8Bit:
        # Decoders round differently. This is the one that reads JPEG files too.
        dataset.pixel_array_options(decoding_plugin="pillow")
    # First, since a damaged header that this refuses can crash the decoders that check.
    values = _decoded(dataset)
    # It makes up the rest of a frame that is damaged or cut short.
    for frame in generate_frames(dataset.PixelData, number_of_frames=len(values)):
        if not is_jpeg_2000:
            jpeg.require_sound(frame)
        elif frame.rfind(_END_OF_IMAGE) < frame.rfind(_START_OF_TILE):
            raise ValueError("its JPEG data is cut short")
    return values


def _decoded(dataset: pydicom.Dataset) -> Array:
    """Of RLE data that is too long, pydicom only warns. A writer's padding adds a byte or two."""
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        values = dataset.pixel_array
    for lengths in filter(None, (_RLE_LENGTHS.search(str(each.message)) for each in caught)):
        if int(lengths[1]) > int(lengths[2]) + _RLE_PADDING_MAX:
            raise ValueError("its RLE data is damaged, since it has more values than pixels")
    return values.reshape(-1, dataset.Rows, dataset.Columns, dataset.SamplesPerPixel)


def _from_high_bits(dataset: pydicom.Dataset) -> Array:
    """Writers that lower BitsStored often leave HighBit, so the values must show which is meant."""
    bits, shift = dataset.BitsStored, dataset.HighBit + 1 - dataset.BitsStored
    dataset.pixel_array_options(correct_unused_bits=False)
    words = _decoded(dataset)
    least = -(1 << bits - 1) if dataset.PixelRepresentation else 0
    fitting = [
        values
        for values in ([words] if (words % (1 << shift)).any() else [words, words >> shift])
        if least <= int(values.min()) and int(values.max()) < least + (1 << bits)
    ]
    if len(fitting) != 1 and words.any():
        raise ValueError(
            f"its HighBit is {dataset.HighBit} and its BitsStored {bits}, so its values could be "
            "in the upper bits or the lower"
        )
    return fitting[0]


def real_values(dataset: pydicom.Dataset, frame: int, stored: Array) -> Array:
    """One frame of [rows, columns, samples] in its units. With none, higher is always brighter."""
    if dataset.PhotometricInterpretation == "PALETTE COLOR":
        colours = apply_color_lut(stored[..., 0], dataset)[..., :3]
        return colours >> 8 if dataset.RedPaletteColorLookupTableDescriptor[2] == 16 else colours
    if dataset.SamplesPerPixel == 3:
        return stored
    values = _rescale(dataset, frame, stored)
    is_inverted = dataset.PhotometricInterpretation == "MONOCHROME1"
    is_inverted |= _value(dataset, "PresentationLUTShape") == "INVERSE"
    padding = _padding(dataset)
    if not (is_inverted or padding):
        return values
    unit = meaning_of(dataset, frame).units
    if is_inverted and not units.is_physical(unit):
        least = -(1 << dataset.BitsStored - 1) if dataset.PixelRepresentation else 0
        ends = _rescale(dataset, frame, np.array([least, least + (1 << dataset.BitsStored) - 1]))
        values, black = ends.sum() - values, ends.min()
    else:
        black = AIR_HU if unit == "HU" else _rescale(dataset, frame, np.zeros(1, int))[0]
    if padding:
        outside = (stored >= min(padding)) & (stored <= max(padding))
        if (
            unit == "HU"
            and _TISSUE_HU[0] < _rescale(dataset, frame, np.array(padding))[0] < _TISSUE_HU[1]
        ):
            # Tissue has this value too, so only the runs that reach the border are padding.
            run = np.logical_and.accumulate
            outside = run(outside, 1) | run(outside[:, ::-1], 1)[:, ::-1]
        values[outside] = black
        if unit == "HU" and _value(dataset, "LossyImageCompression") == "01":
            # The compression has smeared the padding over the values around it.
            np.maximum(values, AIR_HU, out=values)
    return values


def _value(attributes: pydicom.Dataset, keyword: str) -> Any:
    """Like `get`, but quick for the many tags that a header lacks."""
    tag = _tag(keyword)
    return attributes[tag].value if tag in attributes.keys() else None  # noqa: SIM118


def _nested(dataset: pydicom.Dataset, frame: int, macro: str) -> Any:
    places = {"PerFrameFunctionalGroupsSequence": frame, "SharedFunctionalGroupsSequence": 0}
    for keyword, index in places.items():
        if (groups := _value(dataset, keyword)) and (items := _value(groups[index], macro)):
            return items
    return None


def _scale(dataset: pydicom.Dataset, frame: int) -> tuple[float, float]:
    # pydicom's own function misses the scale of an enhanced file's frames.
    attributes = about(dataset, frame, "PixelValueTransformationSequence")
    (slope,) = numbers(attributes, "RescaleSlope") or (1.0,)
    (intercept,) = numbers(attributes, "RescaleIntercept") or (0.0,)
    if slope == 0:
        raise ValueError("its rescale slope is zero")
    return slope, intercept


def _mapping(dataset: pydicom.Dataset, frame: int) -> pydicom.Dataset | None:
    """The real-world value mapping, if nothing else scales the values. It takes stored values."""
    keyword = "RealWorldValueMappingSequence"
    items = _nested(dataset, frame, keyword) or _value(dataset, keyword)
    if not items or _scale(dataset, frame) != (1, 0) or _value(dataset, "ModalityLUTSequence"):
        return None
    if any(item != items[0] for item in items):
        raise ValueError("it has several real-world value mappings, so its units are in doubt")
    first: pydicom.Dataset = items[0]
    return first


def _units(dataset: pydicom.Dataset, frame: int, modality: str | None) -> str | None:
    if (mapping := _mapping(dataset, frame)) is not None:
        codes = mapping.get("MeasurementUnitsCodeSequence")
        return units.unit_named(str(codes[0].get("CodeValue", ""))) if codes else ""
    if stated := _value(dataset, "Units"):
        unit = units.unit_named(str(stated))
        return _SUV_UNITS.get(str(dataset.get("SUVType")), unit) if unit == "SUVbw" else unit
    attributes = about(dataset, frame, "PixelValueTransformationSequence")
    stated = _value(attributes, "RescaleType")
    unit = units.unit_named(str(stated or ""))
    bits = _value(dataset, "BitsStored")
    if bits and (bits == 8 or modality in _PICTURE_MODALITIES) and not units.is_physical(unit):
        is_scaled = _scale(dataset, frame) != (1, 0) or _value(dataset, "ModalityLUTSequence")
        if not (is_scaled or dataset.PixelRepresentation):
            return units.RANGES[bits]
    if modality == "CT":
        # The standard lets only CT in Hounsfield units leave its type out.
        return (unit or None) if stated else "HU"
    return unit if units.is_physical(unit) else ""


def _rescale(dataset: pydicom.Dataset, frame: int, stored: Array) -> Array:
    if _value(dataset, "ModalityLUTSequence"):
        return apply_modality_lut(stored, dataset).astype(np.float64)
    slope, intercept = _scale(dataset, frame)
    if (mapping := _mapping(dataset, frame)) is not None:
        if table := numbers(mapping, "RealWorldValueLUTData"):
            places = stored.astype(np.int64) - mapping.RealWorldValueFirstValueMapped
            if places.min() < 0 or places.max() >= len(table):
                raise ValueError("it has values that its real-world value mapping leaves out")
            return np.asarray(np.array(table)[places])
        slope, intercept = mapping.RealWorldValueSlope, mapping.RealWorldValueIntercept
    # The usual case, in which float32 is exact and twice as quick.
    is_small = stored.itemsize <= 2 and slope == 1 and intercept % 1 == 0 and abs(intercept) < 1e6
    values = np.multiply(stored, slope, dtype=np.float32 if is_small else np.float64)
    values += intercept
    return values


def _padding(dataset: pydicom.Dataset) -> list[float]:
    """The ends of the range of stored values that mark where nothing was measured."""
    if floats := numbers(dataset, "FloatPixelPaddingValue"):
        return [*floats, *numbers(dataset, "FloatPixelPaddingRangeLimit")]
    ends = [_value(dataset, "PixelPaddingValue"), _value(dataset, "PixelPaddingRangeLimit")]
    if ends[0] is None:
        return []
    # Writers often get the sign of these two tags' type wrong, so only their 16 bits count.
    bits = [
        int.from_bytes(end, "little") if isinstance(end, bytes) else end & 0xFFFF
        for end in ends
        if end is not None
    ]
    is_signed = dataset.get("PixelRepresentation")
    return [each - 0x10000 if is_signed and each >= 0x8000 else each for each in bits]
