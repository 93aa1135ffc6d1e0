"""The head: the small, checksummed file that describes one version of a dataset."""

import functools
from collections.abc import Mapping

import msgspec
import xxhash

from farpoint.errors import OperationFailed, QuotaExceeded
from farpoint.site.store._chunks import Checksums
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.layout import Layout
from farpoint.wire.limits import FIELDS_MAX, NAME_CHARACTERS_MAX

ALIGNMENT_BYTES = 64
FIELD_CHARACTERS_MAX = 1024


class Description(msgspec.Struct, frozen=True):
    """What is known of a dataset without reading its data. Owner None is a steward's import."""

    name: str
    version: str
    owner: str | None
    provenance: bytes
    fields: dict[str, Layout]
    descriptions: dict[str, FieldDescription] = {}


class Head(msgspec.Struct, frozen=True):
    generation: int
    description: Description
    checksums: Checksums


@functools.lru_cache(maxsize=1024)
def contiguous(dtype: str, shape: tuple[int, ...]) -> Layout:
    """One object for all the fields of a shape, so that their sizes are worked out once."""
    return Layout.contiguous(dtype, shape)


def encode(head: Head) -> bytes:
    body = msgspec.json.encode(head)
    return xxhash.xxh3_128_hexdigest(body).encode() + b"\n" + body


# One request reads the same head several times, and it may have thousands of fields.
@functools.lru_cache(maxsize=2)
def decode(content: bytes) -> Head | None:
    """The head, or None if it is damaged."""
    checksum, _, body = content.partition(b"\n")
    if checksum != xxhash.xxh3_128_hexdigest(body).encode():
        return None
    head = msgspec.json.decode(body, type=Head)
    fields = head.description.fields
    fields.update({field: contiguous(each.dtype, each.shape) for field, each in fields.items()})
    return head


def place(fields: Mapping[str, Layout]) -> tuple[dict[str, int], int]:
    """Each field's byte offset in the data file, and the file's size."""
    offsets, end = {}, 0
    for field, layout in fields.items():
        offsets[field] = end
        end += layout.span_bytes + -layout.span_bytes % ALIGNMENT_BYTES
    return offsets, end


def check(description: Description) -> None:
    """Refuse what the store does not hold."""
    fields = description.fields
    _check_name("dataset", description.name, NAME_CHARACTERS_MAX)
    if not fields:
        raise OperationFailed("a dataset needs at least one field")
    if len(fields) > FIELDS_MAX:
        raise QuotaExceeded(f"{len(fields)} fields are over the limit of {FIELDS_MAX} a dataset")
    for field in fields:
        _check_name("field", field, FIELD_CHARACTERS_MAX)
    lengths = {layout.shape[:1] for layout in fields.values()}
    if description.owner is None and (len(lengths) > 1 or lengths & {(), (0,)}):
        shapes = ", ".join(f"{field!r} is {list(each.shape)}" for field, each in fields.items())
        raise OperationFailed(
            f"axis 0 of every field must hold the same records, at least one, but {shapes}"
        )


def _check_name(kind: str, name: str, characters_max: int) -> None:
    if not (isinstance(name, str) and 0 < len(name) <= characters_max and name.isprintable()):
        raise OperationFailed(
            f"a {kind} name must be 1 to {characters_max} printable characters, not {name!r:.80}"
        )
