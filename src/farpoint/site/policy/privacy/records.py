"""A dataset that a session may sum over. It describes the records, and cannot read them."""

from collections.abc import Sequence

from farpoint.errors import OperationFailed
from farpoint.site.policy.labels import Source
from farpoint.site.policy.labels.label import of_field
from farpoint.site.store.reader import Stored
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import interned


class Records:
    def __init__(self, stored: Stored, source: Source) -> None:
        self.source = source
        self.count = stored.description.records.count
        self.revision = stored.description.revision
        self.numbering = (stored.name, self.revision)
        """Equal only where equal rows are the same record."""
        self.label = of_field(source, "", self.count, 1)
        """What a pointer to them would have."""
        self._fields = {name: reader.layout for name, reader in stored.readers.items()}

    def layouts(self, names: Sequence[str]) -> list[Layout]:
        """Of one record's fields."""
        if len(set(names)) < len(names) or not self._fields.keys() >= set(names):
            raise OperationFailed(f"a record has the fields {list(self._fields)}")
        wanted = (self._fields[name] for name in names)
        return [interned(Layout.contiguous(field.dtype, field.shape[1:])) for field in wanted]
