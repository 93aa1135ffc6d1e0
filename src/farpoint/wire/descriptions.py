"""What a field's numbers mean, which a researcher cannot see by looking at them."""

from collections.abc import Mapping

import msgspec

from farpoint.errors import SetupError
from farpoint.wire.layout import Layout


class FieldDescription(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What holds for every record of a field, so it identifies nobody. None means not known."""

    spacing: tuple[float, ...] | None = None
    """Millimetres from one voxel to the next, along each of a record's last axes."""
    units: str | None = None
    """Such as "HU" or "Bq/ml"."""
    modality: str | None = None
    """Such as "CT", "MR" or "US", as DICOM names them."""
    classes: tuple[str, ...] | None = None
    """The name of class 0, of class 1, and so on."""
    channels: tuple[str, ...] | None = None
    """The names along a record's first axis, such as "red" or "FLAIR"."""
    axes: str | None = None
    """Where a record's last axes point: "RAS" is the patient's right, anterior and superior."""
    is_mask: bool = False
    """Each voxel holds a class's number, not a measurement."""
    is_resampled: bool = False
    """Import interpolated the records to `spacing`."""
    pad_value: float | None = None
    """Import cropped the records about their centres, or padded them with this."""
    facts: tuple[tuple[str, str], ...] = ()
    """What import knew of each channel and class, which an append must agree with.

    They stay at the site, since one record may be the source of one.
    """


def checked(
    descriptions: Mapping[str, FieldDescription], fields: Mapping[str, Layout]
) -> dict[str, FieldDescription]:
    """The descriptions as a reader will decode them. One that could not be decoded is refused."""
    if unknown := [name for name in descriptions if name not in fields]:
        raise SetupError(f"a description is for field {unknown[0]!r}: choose from {list(fields)}")
    try:
        encoded = msgspec.json.encode(dict(descriptions))
        return msgspec.json.decode(encoded, type=dict[str, FieldDescription])
    except (TypeError, msgspec.ValidationError) as error:
        raise SetupError(f"a field's description is not valid: {error}") from None
