"""What a DICOM file's header says of each of its frames: whose it is and where it lies."""

import dataclasses
import datetime
from pathlib import Path
from typing import Any

import numpy as np
import pydicom
from pydicom import uid, valuerep

from farpoint.errors import SetupError
from farpoint.importers import units
from farpoint.importers.formats.dicom_values import about, meaning_of, numbers
from farpoint.importers.reading import reading
from farpoint.importers.scan import Meaning

_FIRST_GROUPS = (b"\x02\x00", b"\x08\x00", b"\x00\x08")
"""How a file with no preamble begins."""
_REPEAT_TAGS = (
    ("FrameContentSequence", "TemporalPositionIndex"),
    ("", "TemporalPositionIdentifier"),
    ("", "FrameReferenceTime"),
    ("", "EchoTime"),
    ("MREchoSequence", "EffectiveEchoTime"),
    ("", "EchoNumbers"),
    ("MRDiffusionSequence", "DiffusionBValue"),
    ("", "AcquisitionNumber"),
    ("CardiacSynchronizationSequence", "NominalCardiacTriggerDelayTime"),
    ("", "TriggerTime"),
)
"""These tell apart the images that a series has of one position.

In `Slice.repeat` they are followed by an enhanced file's indices, the time, and the gradient.
"""
_INDICES_MAX = 6
HEARTBEAT_TAGS = (8, 9)
"""Their values vary with the pulse."""
CONTRAST_TAGS = (0, 1, 3, 4, 5, 6)
"""A whole series has the same values of these at every position."""
ECHO_TIME_TAGS = (3, 4)
B_VALUE_TAG = 6
TIME_TAG = len(_REPEAT_TAGS) + _INDICES_MAX
_DAY_S = 86_400
_SCREENSHOT_TYPES = {"SCREEN SAVE", "SCREENSHOT", "DOSE_INFO", "CT_SOM5 PROT"}
_LOSSY = (uid.JPEGBaseline8Bit, uid.JPEGExtended12Bit)
_CENTIMETRES = 3


@dataclasses.dataclass(frozen=True, slots=True)
class Series:
    """Anonymisers may give every file one series UID, so the patient and the study count too."""

    patient: str
    study: str
    uid: str
    number: str


@dataclasses.dataclass(frozen=True, slots=True)
class Slice:
    path: Path
    frame: int
    series: Series
    description: str
    is_localiser: bool
    is_screenshot: bool
    is_lossy: bool
    is_mosaic: bool
    frame_of_reference: str
    shape: tuple[int, int, int]
    meaning: Meaning
    position: tuple[float, ...]
    cosines: tuple[float, ...]
    spacing: tuple[float, ...]
    """Between rows, then between columns."""
    thickness: tuple[float, ...]
    orientation: tuple[str, ...]
    """For a picture: the letters of the directions along a row and down a column."""
    laterality: str
    instance_number: tuple[float, ...]
    repeat: tuple[tuple[float, ...], ...]


def open_dicom(path: Path, stop_before_pixels: bool = False) -> pydicom.Dataset:
    dataset = pydicom.dcmread(path, stop_before_pixels=stop_before_pixels, force=True)
    if "TransferSyntaxUID" not in dataset.file_meta:
        is_implicit, is_little = dataset.original_encoding
        explicit = uid.ExplicitVRLittleEndian if is_little else uid.ExplicitVRBigEndian
        dataset.file_meta.TransferSyntaxUID = (
            uid.ImplicitVRLittleEndian if is_implicit else explicit
        )
    return dataset


def read_slices(path: Path) -> list[Slice]:
    """One for each frame. A report, plan or dose has none."""
    with reading(path):
        with path.open("rb") as file:
            start = file.read(132)
        if start[128:] != b"DICM" and start[:2] not in _FIRST_GROUPS:
            raise SetupError(
                f"{path} is not DICOM, NIfTI, NRRD, MetaImage or a picture: "
                "move it out of the folder"
            )
        header = open_dicom(path, stop_before_pixels=True)
        kind = header.get("SOPClassUID") or header.file_meta.get("MediaStorageSOPClassUID")
        if "Rows" not in header and (not kind or "Image" in kind.name or kind.name == kind):
            # Passing over an image that was cut short could take a slice from a series unseen.
            if kind and kind.is_private and "SeriesInstanceUID" in header:
                return []
            raise SetupError(f"{path} is DICOM but holds no image: export it again, or move it out")
        if "Rows" not in header or "DoseGridScaling" in header or kind == uid.RTDoseStorage:
            return []
        return _frames(path, header, kind)


def _frames(path: Path, header: pydicom.Dataset, kind: uid.UID | None) -> list[Slice]:
    image_type = header.get("ImageType") or ()
    series = Series(
        str(header.get("PatientID") or header.get("PatientName") or ""),
        str(header.get("StudyInstanceUID") or ""),
        str(header.get("SeriesInstanceUID") or ""),
        str(header.get("SeriesNumber") or ""),
    )
    is_screenshot = any(each in image_type for each in _SCREENSHOT_TYPES) or (
        kind == uid.SecondaryCaptureImageStorage and "ImagePositionPatient" not in header
    )
    is_lossy = (
        header.file_meta.TransferSyntaxUID in _LOSSY or header.get("LossyImageCompression") == "01"
    )
    is_palette = header.PhotometricInterpretation == "PALETTE COLOR"
    shape = (3 if is_palette else header.SamplesPerPixel, header.Rows, header.Columns)
    found = []
    for frame in range(int(header.get("NumberOfFrames") or 1)):
        measures = about(header, frame, "PixelMeasuresSequence")
        position, cosines = _place(header, frame)
        found.append(
            Slice(
                path,
                frame,
                series,
                str(header.get("SeriesDescription") or ""),
                "LOCALIZER" in image_type,
                is_screenshot,
                is_lossy,
                "MOSAIC" in image_type,
                str(header.get("FrameOfReferenceUID") or ""),
                shape,
                meaning_of(header, frame),
                position,
                cosines,
                _spacing(header, measures),
                _hint(measures, "SpacingBetweenSlices") or _hint(measures, "SliceThickness"),
                tuple(header.get("PatientOrientation") or ()),
                str(header.get("ImageLaterality") or header.get("Laterality") or ""),
                _hint(header, "InstanceNumber"),
                _repeat(header, frame),
            )
        )
    return found


def _place(header: pydicom.Dataset, frame: int) -> tuple[tuple[float, ...], tuple[float, ...]]:
    position = numbers(about(header, frame, "PlanePositionSequence"), "ImagePositionPatient")
    cosines = numbers(about(header, frame, "PlaneOrientationSequence"), "ImageOrientationPatient")
    detectors = header.get("DetectorInformationSequence")
    if position or not detectors or "AngularViewVector" in header:
        return position, cosines
    # A SPECT volume states its first slice's place, and a signed step along the normal.
    position = numbers(detectors[0], "ImagePositionPatient")
    cosines = numbers(detectors[0], "ImageOrientationPatient")
    step = numbers(header, "SpacingBetweenSlices")
    if not (len(position) == 3 and len(cosines) == 6 and step and step[0]):
        return (), ()
    slice_numbers = numbers(header, "SliceVector")
    index = slice_numbers[frame] - 1 if slice_numbers else frame
    offset = np.cross(cosines[:3], cosines[3:]) * step[0] * index
    return tuple(np.add(position, offset).tolist()), cosines


def _spacing(header: pydicom.Dataset, measures: Any) -> tuple[float, ...]:
    spacing = numbers(measures, "PixelSpacing") or numbers(header, "ImagerPixelSpacing")
    if not spacing:
        regions = {
            (abs(region.PhysicalDeltaY) * 10, abs(region.PhysicalDeltaX) * 10)
            for region in header.get("SequenceOfUltrasoundRegions") or ()
            if region.get("PhysicalUnitsXDirection") == _CENTIMETRES
            and region.get("PhysicalUnitsYDirection") == _CENTIMETRES
        }
        spacing = regions.pop() if len(regions) == 1 else ()
    return spacing if len(spacing) == 2 and min(spacing) > 0 else ()


def _hint(attributes: pydicom.Dataset, keyword: str) -> tuple[float, ...]:
    """A value that most series can do without, so a malformed one counts as absent."""
    try:
        return numbers(attributes, keyword)
    except (ValueError, TypeError):
        return ()


def _repeat(header: pydicom.Dataset, frame: int) -> tuple[tuple[float, ...], ...]:
    is_enhanced = "PerFrameFunctionalGroupsSequence" in header
    stated = [
        _hint(about(header, frame, macro) if is_enhanced and macro else header, keyword)
        for macro, keyword in _REPEAT_TAGS
    ]
    if units.modality_named(str(header.get("Modality") or "")) == "NM":
        vectors = (numbers(header, name) for name in ("EnergyWindowVector", "TimeSlotVector"))
        stated[0] = tuple(each[frame] for each in vectors if each)
    content = about(header, frame, "FrameContentSequence")
    indices = _hint(content, "DimensionIndexValues")
    stated += [indices[at : at + 1] for at in range(_INDICES_MAX)]
    diffusion = about(header, frame, "MRDiffusionSequence")
    [gradient, *_] = diffusion.get("DiffusionGradientDirectionSequence") or [diffusion]
    return (*stated, _time_s(content), _hint(gradient, "DiffusionGradientOrientation"))


def _time_s(attributes: pydicom.Dataset) -> tuple[float, ...]:
    """When it was acquired. As with `_hint`, a malformed value counts as absent."""
    text = attributes.get("FrameAcquisitionDateTime") or attributes.get("AcquisitionDateTime")
    if not text and (time := attributes.get("AcquisitionTime")):
        text = f"{attributes.get('AcquisitionDate') or '19000101'}{time}"
    try:
        moment: Any = valuerep.DT(str(text or ""))
    except (ValueError, TypeError):
        return ()
    if moment is None:
        return ()
    since = datetime.timedelta(0, moment.second, moment.microsecond, 0, moment.minute, moment.hour)
    return (moment.toordinal() * _DAY_S + since.total_seconds(),)
