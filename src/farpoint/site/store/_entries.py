"""What the catalogue holds for each dataset: enough to tell that every store folder is old."""

import msgspec

from farpoint.site.catalogue import Catalogue
from farpoint.site.store._manifest import Description, Manifest
from farpoint.site.store._records import Records

_PREFIX = "store/"


class Entry(msgspec.Struct, frozen=True, omit_defaults=True):
    generation: int
    version: str | None = None
    """None for a deleted dataset."""
    name: str = ""
    owner: str | None = None
    records: Records = Records()
    """A withdrawal counts once it is here. The manifest follows."""
    is_signed: bool = False

    @classmethod
    def of(cls, manifest: Manifest) -> "Entry":
        found = manifest.description
        about = found.version, found.name, found.owner, found.records
        return cls(manifest.generation, *about, bool(manifest.signature))

    def as_lost(self) -> Description:
        return Description(self.name, self.version or "", self.owner, b"", {}, records=self.records)


_decode = msgspec.msgpack.Decoder(Entry).decode


def read_entry(catalogue: Catalogue, key: str) -> Entry | None:
    encoded = catalogue.get(_PREFIX + key)
    return None if encoded is None else _decode(encoded)


def write_entry(catalogue: Catalogue, key: str, entry: Entry, *, urgent: bool = False) -> None:
    """Needs the dataset's manifest lock."""
    encoded = msgspec.msgpack.encode(entry)
    catalogue.update(lambda transaction: transaction.put(_PREFIX + key, encoded), urgent=urgent)


def all_entries(catalogue: Catalogue) -> dict[str, Entry]:
    found = catalogue.scan(_PREFIX).items()
    return {key.removeprefix(_PREFIX): _decode(encoded) for key, encoded in found}
