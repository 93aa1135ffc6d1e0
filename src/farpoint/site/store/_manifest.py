"""The manifest: the small, checksummed file that says which bytes make up a dataset."""

import functools
from collections.abc import Container, Iterator, Mapping, Sequence

import msgspec
import xxhash
from msgspec.structs import replace

from farpoint.errors import ObjectLost, OperationFailed, QuotaExceeded, SetupError
from farpoint.site.store._blocks import Run
from farpoint.site.store._records import Records
from farpoint.wire.descriptions import FieldDescription
from farpoint.wire.layout import Layout
from farpoint.wire.limits import FIELDS_MAX, NAME_CHARACTERS_MAX

FIELD_CHARACTERS_MAX = 1024
GENERATION_GAP = 1 << 20
"""Erasures count up by one in between, so that repeating one cannot make up for an append."""
BESIDE = " (saved beside the import)"
"""Ends the name of a save whose owner chose an import's name, and must not learn so."""


class Description(msgspec.Struct, frozen=True):
    """What is known of a dataset without reading its data. Owner None is a steward's import."""

    name: str
    version: str
    """Names one import or save. Appends and withdrawals keep it, so grants go by it."""
    owner: str | None
    provenance: bytes
    fields: dict[str, Layout]
    descriptions: dict[str, FieldDescription] = {}
    records: Records = Records()
    """An import's. A save's fields need have no axis in common."""
    erased: tuple[str, ...] = ()
    """A save's fields that held records which the steward has since withdrawn or deleted."""

    @property
    def is_lost(self) -> bool:
        """Only the catalogue still knows of it. Any other dataset has a field."""
        return not self.fields

    @property
    def appends(self) -> list[tuple[int, str]]:
        """The first id and the token of each."""
        batches = self.records.batches
        return [(each.start, each.token) for each in batches if 0 < each.start < self.records.added]

    @property
    def revision(self) -> str:
        """Names exactly these records of this version, even at a site that was restored since."""
        counts = f"{self.version}-{self.records.added}-{self.records.count}"
        if not any(changes := (self.appends, self.records.withdrawn)):
            return counts
        return f"{counts}-{xxhash.xxh3_64_hexdigest(msgspec.json.encode(changes))}"

    def with_records(self, records: Records) -> "Description":
        count = records.count
        fields = {
            field: contiguous(each.dtype, (count, *each.shape[1:]))
            for field, each in self.fields.items()
        }
        return replace(self, fields=fields, records=records)

    def as_of(self, revision: str) -> "Description":
        """An earlier revision's rows are the first of today's, unless one has been withdrawn."""
        if revision == self.revision:
            return self
        added = "".join(revision.split("-")[1:2])
        if added.isdecimal() and len(added) < 20 and 0 < int(added) < self.records.added:
            earlier = self.with_records(replace(self.records, added=int(added)))
            if earlier.revision == revision:
                return earlier
        raise ObjectLost(
            f"that revision of dataset {self.name!r} is gone, because the steward has withdrawn "
            "some of its records, or replaced or restored it: open the dataset without a revision"
        )


class Extent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Bytes of a run. A field is its extents end to end, whatever the shapes of its records."""

    run: Run
    start: int
    end: int

    @property
    def blocks(self) -> range:
        return self.run.blocks_over(self.start, self.end)


class Manifest(msgspec.Struct, frozen=True):
    generation: int
    description: Description
    extents: dict[str, list[Extent]]
    segments: dict[str, int]
    """The size of each one's file."""
    holes: list[tuple[str, int, int]] = []
    """The segment, offset and size of what was withdrawn, which every copy must have erased."""
    stranded: list[Extent] = []
    """What was withdrawn from blocks that other records could not be moved out of."""
    signature: str = ""
    """Of the site that committed it."""

    def all_extents(self) -> Iterator[Extent]:
        for extents in self.extents.values():
            yield from extents

    def ids_beyond_doubt(self, other: "Manifest") -> int:
        """Appends with no batch may give one id to two records, but not in a common segment."""
        records = other.description.records
        has_batches = bool(self.description.appends or other.description.appends)
        if has_batches or abs(self.generation - other.generation) <= GENERATION_GAP // 2:
            return records.added
        common = {self.description.version, *(self.segments.keys() & other.segments.keys())}
        return max(self._ids_up_to(common), other._ids_up_to(common))

    def _ids_up_to(self, segments: Container[str]) -> int:
        """One more than the last id that has bytes in these segments."""
        records, rows = self.description.records, []
        for field, extents in self.extents.items():
            position, span_bytes = 0, self.description.fields[field].span_bytes
            for each in extents:
                position += each.end - each.start
                if position and each.run.segment in segments:
                    rows.append((position - 1) * records.count // span_bytes)
        return max(records.ids_of(rows), default=-1) + 1

    def uses(self, run: Run, block: int) -> bool:
        return any(each.run == run and block in each.blocks for each in self.all_extents())


def whole_runs(fields: Mapping[str, Layout], runs: Sequence[Run]) -> dict[str, list[Extent]]:
    return {
        field: [Extent(run, 0, run.size_bytes)] if run.size_bytes else []
        for field, run in zip(fields, runs, strict=True)
    }


@functools.lru_cache(maxsize=1024)
def contiguous(dtype: str, shape: tuple[int, ...]) -> Layout:
    """One object for all the fields of a shape, so that their sizes are worked out once."""
    return Layout.contiguous(dtype, shape)


def encode(manifest: Manifest) -> bytes:
    body = msgspec.json.encode(manifest)
    return xxhash.xxh3_128_hexdigest(body).encode() + b"\n" + body


def checked_body(content: bytes) -> bytes | None:
    checksum, _, body = content.partition(b"\n")
    return body if checksum == xxhash.xxh3_128_hexdigest(body).encode() else None


# One request reads the same manifest several times, and it may have thousands of fields.
@functools.lru_cache(maxsize=2)
def decode(content: bytes) -> Manifest | None:
    """The manifest, or None if it is damaged."""
    if (body := checked_body(content)) is None:
        return None
    manifest = msgspec.json.decode(body, type=Manifest)
    fields = manifest.description.fields
    fields.update({field: contiguous(each.dtype, each.shape) for field, each in fields.items()})
    return manifest


def check(description: Description) -> None:
    """Refuse what the store does not hold."""
    fields = description.fields
    name = description.name if description.owner is None else description.name.removesuffix(BESIDE)
    _check_name("dataset", name, NAME_CHARACTERS_MAX)
    if name.endswith(BESIDE):
        raise OperationFailed(f"names that end in {BESIDE!r} are reserved: choose another")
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


def with_ids(description: Description, is_named: bool = False) -> Description:
    """A new import's records get their row numbers for ids."""
    if description.owner is not None:
        return description
    count = next(iter(description.fields.values())).shape[0]
    return replace(description, records=Records().with_batch(description.version, count, is_named))


def appended(old: Manifest, part: Manifest) -> Manifest:
    """An import with the records of `part` after its own."""
    before, more = old.description, part.description
    if before.owner is not None:
        raise SetupError(f"{before.name!r} is {before.owner}'s own save: only imports can grow")
    if (has := _record_types(before)) != (gets := _record_types(more)):
        raise SetupError(
            f"a record of {before.name!r} has {', '.join(has)}, but the new ones have "
            f"{', '.join(gets)}: give the same fields, types and shapes"
        )
    [batch] = more.records.batches
    records = before.records.with_batch(batch.token, more.records.added, batch.is_named)
    described = {**before.descriptions, **more.descriptions}
    return replace(
        old,
        description=replace(before.with_records(records), descriptions=described),
        extents={field: [*found, *part.extents[field]] for field, found in old.extents.items()},
        segments=old.segments | part.segments,
    )


def _record_types(description: Description) -> list[str]:
    fields = sorted(description.fields.items())
    return [f"{field!r} {each.dtype} {list(each.shape[1:])}" for field, each in fields]


def _check_name(kind: str, name: str, characters_max: int) -> None:
    if not (isinstance(name, str) and 0 < len(name) <= characters_max and name.isprintable()):
        raise OperationFailed(
            f"a {kind} name must be 1 to {characters_max} printable characters, not {name!r:.80}"
        )
