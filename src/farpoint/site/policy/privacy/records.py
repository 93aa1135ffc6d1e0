"""A dataset that a session may sum over, and to which it has no pointer."""

from collections import Counter
from collections.abc import Sequence

import torch
from torch import Tensor

from farpoint.errors import OperationFailed
from farpoint.site.policy.labels import Source
from farpoint.site.policy.labels.label import of_field
from farpoint.site.store.reader import FieldReader, Group, Stored
from farpoint.wire.layout import Layout
from farpoint.wire.passes import Rows
from farpoint.wire.tensors import interned


class Records:
    def __init__(self, stored: Stored, source: Source) -> None:
        self.source = source
        self.count = stored.description.records.count
        self.numbering = (stored.name, stored.description.revision)
        """Equal only where equal rows are the same record."""
        self.label = of_field(source, "", self.count, 1)
        """What a pointer to them would have."""
        self._readers, self._groups = stored.readers, stored.groups()
        self._cached: dict[FieldReader, Tensor] = {}
        self._rows_read: Counter[Group] = Counter()

    def layouts(self, names: Sequence[str]) -> list[Layout]:
        """Of one record's fields."""
        if len(set(names)) < len(names) or not self._readers.keys() >= set(names):
            raise OperationFailed(f"a record has the fields {list(self._readers)}")
        wanted = (self._readers[name].layout for name in names)
        return [interned(Layout.contiguous(field.dtype, field.shape[1:])) for field in wanted]

    def is_cached(self, names: Sequence[str]) -> bool:
        return all(self._readers[name] in self._cached for name in names)

    def read(self, names: Sequence[str], rows: Rows) -> list[Tensor]:
        """It waits for the disk, unless the fields are cached."""
        return [self._rows_of(self._readers[name], rows) for name in names]

    def _rows_of(self, reader: FieldReader, rows: Rows) -> Tensor:
        if reader not in self._cached:
            self._admit(self._groups[reader], len(rows))
        if reader in self._cached:
            return self._cached[reader].index_select(0, torch.from_numpy(rows.copy()))
        return reader.rows(rows.tolist())

    def _admit(self, group: Group, rows: int) -> None:
        """A large field enters the site's cache once half of it has been read row by row."""
        self._rows_read[group] += rows
        if group.fits and (group.is_small or 2 * self._rows_read[group] >= self.count):
            self._rows_read[group] = 0
            self._cached |= group.load(may_read=True)
