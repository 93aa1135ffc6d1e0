"""Which of a dataset's records a run uses at one site. Nothing is copied."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
import torch
import xxhash
from torch import Tensor, nn

import farpoint as fp
from farpoint.training import means
from farpoint.training.conditions import Condition
from farpoint.training.generators import made_usable
from farpoint.training.roster import log
from farpoint.training.settings import Batch, Rows

_RECORDS_FLOOR = 2
"""One record is never an aggregate."""


@dataclass(frozen=True)
class Selection:
    """What the researcher asked for at one site."""

    dataset: str
    rows: Rows | None = None
    where: Callable[[Batch], Tensor] | None = None


class Pin(NamedTuple):
    """The records that a dataset had when a run began, by which the run numbers its rows."""

    import_id: str | None
    """None if a checkpoint of release 0.1.0 gave only the number of records."""
    record_ids: Sequence[Sequence[int]]
    """Ascending half-open ranges."""
    appends: Sequence[Sequence[int | str]] | None = None
    """Those that added some of them. None if an earlier release's checkpoint did not say."""

    @property
    def size(self) -> int:
        return sum(stop - start for start, stop in self.record_ids)

    def ids(self) -> Tensor:
        return torch.cat([torch.arange(*span) for span in [(0, 0), *self.record_ids]])

    def holds_in(self, now: "Pin") -> bool:
        """Whether the rows of `now` begin with what is left of these records.

        A site that was restored from a backup may lack an append, or have undone a withdrawal.
        """
        ids = now.ids()
        is_none_new = bool(torch.isin(ids[ids < self._end], self.ids(), assume_unique=True).all())
        are_appends_same = self.appends in (None, self.with_appends_of(now).appends)
        return self.import_id == now.import_id and is_none_new and are_appends_same

    def with_appends_of(self, now: "Pin") -> "Pin":
        appends = [list(each) for each in now.appends or () if int(each[0]) < self._end]
        return self._replace(appends=appends)

    @property
    def _end(self) -> int:
        return self.record_ids[-1][1] if self.record_ids else 0


class Reader:
    """Gathers batches at a site. Planned steps use it, so it holds nothing that changes."""

    def __init__(self, fields: Mapping[str, Tensor], cohort: Tensor | None) -> None:
        self.fields = dict(fields)
        self.cohort = cohort
        """The rows that a condition on the values chose, which only the site knows."""
        self.device = next(iter(fields.values())).device

    def batch(self, rows: Tensor) -> dict[str, Tensor]:
        rows = rows if self.cohort is None else self.cohort[rows]
        return {field: values[rows] for field, values in self.fields.items()}


class Records:
    """A selection, opened. It fails at once if its grant would let nothing leave."""

    def __init__(
        self, site: "fp.Site", selection: Selection, pin: Pin | None, *, is_private: bool
    ) -> None:
        self.site, self.selection = site, selection
        self.title = f"{selection.dataset!r} at {site.name}"
        self._is_private = is_private
        with made_usable(site):
            self.info = self._info()
        self._check_grant(is_private)
        self.source: Any = self._open(is_private)
        """A `PrivateDataset` if that is asked for, and otherwise a `Reader`."""
        self.pin = self._carried_over(pin) if pin else _pin_of(self.info)
        # Ids ascend with the rows, so records that were appended come after all that are pinned.
        is_left = torch.isin(self.pin.ids(), _pin_of(self.info).ids(), assume_unique=True)
        left = int(is_left.sum())
        self.has_withdrawals = left < len(is_left)
        self.chosen = self._chosen(len(is_left))
        """In the pin's numbering, or None for all."""
        self.condition: Condition | None = None
        self._rows: Tensor | None = None
        if self.chosen is not None:
            self._rows = (is_left.cumsum(0) - 1)[self.chosen[is_left[self.chosen]]]
        self.count = left if self._rows is None else len(self._rows)
        if not is_private:
            self._narrow(left)
        self.least = 1 if is_private else max(self.info.min_records or 0, _RECORDS_FLOOR)
        if self.count < self.least:
            raise fp.ReleaseRefused(
                f"{self.title} has {self.count} records to use, and only aggregates of "
                f"{self.least} or more may leave: select more, or leave it out of `sites`"
            )

    @property
    def digest(self) -> str:
        """Tells one choice of rows from another."""
        return "all" if self.chosen is None else xxhash.xxh3_64_hexdigest(self.chosen.numpy().data)

    def reopened(self) -> "Records":
        """The same records, as far as they are still there, after the site was lost."""
        selection = replace(self.selection, rows=self.chosen, where=self.condition)
        records = Records(self.site, selection, self.pin, is_private=self._is_private)
        if records.pin != self.pin:
            raise fp.SetupError(
                f"{self.title} was imported again during this run, or restored from an older "
                "backup: start another"
            )
        records.check_cohort_stays()
        return records

    def check_cohort_stays(self) -> None:
        """A condition that compares records, as with their median, moves if some are withdrawn."""
        if self.has_withdrawals and (condition := self.condition):
            doubt = means.doubt_about_each(
                lambda _, batch: condition(batch), nn.Identity(), self.info.fields, self.pin.size
            )
            if doubt:
                raise self._unrepeatable(doubt)

    def _unrepeatable(self, reason: object) -> Exception:
        return fp.SetupError(
            f"where may not choose the same records of {self.title} again, since {reason}. Give "
            "this run's `model()` to a new Trainer"
        )

    def rows(self, positions: Tensor) -> Tensor:
        """What `source` takes for the records at these positions, from 0 to `count`."""
        return positions if self._rows is None else self._rows[positions]

    def stored(self) -> dict[str, Tensor] | None:
        """All the records as one batch with no copy, unless some are selected.

        The pointers are new, since an attempt to write through one spoils it.
        """
        if self._rows is not None or self.source.cohort is not None:
            return None
        fields = self.site.dataset(self.selection.dataset, revision=self.info.revision)
        return _first(fields, self.count)

    def gathered(self) -> dict[str, Tensor]:
        """All the records as one batch, copied."""
        reader: Reader = self.source
        return reader.batch(self.rows(torch.arange(self.count)).to(reader.device))

    def _info(self) -> Any:
        catalogue, name = self.site.datasets(), self.selection.dataset
        if name not in catalogue:
            raise fp.AccessDenied(
                f"{self.site.name} has no dataset {name!r} that you may open; it has "
                f"{list(catalogue)}. Ask its steward for a grant, or leave it out of `sites`"
            )
        if catalogue[name].is_lost:
            raise fp.ObjectLost(f"{self.title} is lost: ask its steward to restore it")
        if len({layout.shape[0] for layout in catalogue[name].fields.values()}) != 1:
            raise ValueError(f"the fields of {self.title} differ in number of records")
        return catalogue[name]

    def _check_grant(self, is_private: bool) -> None:
        if not is_private and self.info.owner is None and self.info.release != "aggregates":
            raise fp.ReleaseRefused(
                f"your grant on {self.title} lets no exact loss or gradient leave: give "
                "privacy=fp.Privacy(epsilon=8, passes=30, clip=1), or ask its steward to allow "
                "aggregates"
            )

    def _open(self, is_private: bool) -> Any:
        name, revision = self.selection.dataset, self.info.revision
        if not is_private:
            return Reader(self.site.dataset(name, revision=revision), None)
        if self.selection.where:
            raise ValueError(
                "where would reveal how many records meet its condition, so it does not fit "
                "privacy: multiply each record's loss or metric by the condition instead"
            )
        return self.site.private(name, revision=revision)

    def _carried_over(self, pin: Pin) -> Pin:
        """Ids mean nothing in another import, which gets a pin of its own."""
        now = _pin_of(self.info)
        if pin.import_id is None and now.record_ids and pin.size <= now.record_ids[-1][1]:
            if now.record_ids != pin.record_ids:
                log.warning(
                    "%s has changed since the checkpoint was written: going on with what is left "
                    "of its first %d records",
                    self.title,
                    pin.size,
                )
            return pin._replace(import_id=now.import_id).with_appends_of(now)
        return pin.with_appends_of(now) if pin.holds_in(now) else now

    def _chosen(self, size: int) -> Tensor | None:
        given = self.selection.rows
        if given is None:
            return None
        array = np.asarray(given.cpu() if isinstance(given, Tensor) else given)
        if array.ndim != 1 or (array.size and array.dtype.kind not in "biu"):
            raise TypeError("rows must be a sequence of row numbers, or a boolean for each record")
        rows = torch.from_numpy(array.astype(bool if array.dtype == bool else np.int64))
        known = f"{self.title} had {size} records when this run began"
        if rows.dtype is torch.bool:
            if len(rows) != size:
                raise ValueError(f"rows has {len(rows)} booleans, but {known}")
            return rows.nonzero()[:, 0].contiguous()
        ordered: Tensor = rows.unique()
        if len(ordered) != len(rows):
            raise ValueError(f"rows names a record of {self.title} twice: give each once")
        if len(rows) and not 0 <= ordered[0] <= ordered[-1] < size:
            raise ValueError(f"rows runs from {ordered[0]} to {ordered[-1]}, but {known}")
        return ordered

    def _narrow(self, left: int) -> None:
        """Leave out records appended since the pin, and those that fail the condition."""
        fields = _first(self.source.fields, left)
        cohort = None
        if self.selection.where:
            is_kept = self._met(self.selection.where, fields)
            is_mask = isinstance(is_kept, Tensor) and is_kept.dtype is torch.bool
            if not is_mask or is_kept.shape != (left,) or is_kept.device != self.site.device:
                raise TypeError(
                    "where must compute a boolean for each record from the fields that it is "
                    "given, as in `lambda data: data['age'] > 60`"
                )
            if self._rows is not None:
                is_chosen = torch.zeros(left, dtype=torch.bool).index_fill_(0, self._rows, True)
                is_kept = is_kept & is_chosen.to(is_kept.device)
            cohort = is_kept.nonzero()[:, 0]
            self._rows, self.count = None, len(cohort)
        self.source = Reader(fields, cohort)

    def _met(self, where: Callable[[Batch], Tensor], fields: Batch) -> Any:
        if not isinstance(where, Condition):
            self.condition = Condition()
            return self.condition.record(where, fields)
        self.condition = where
        try:
            return where(fields)
        except (ValueError, RuntimeError) as error:
            raise self._unrepeatable(error) from error


def _first(fields: Mapping[str, Tensor], count: int) -> dict[str, Tensor]:
    return {field: each if len(each) == count else each[:count] for field, each in fields.items()}


def _pin_of(info: Any) -> Pin:
    spans = [list(span) for span in info.record_ids]
    if info.owner is not None and info.import_id and not spans:
        # A researcher's save has no ids, and is only ever replaced whole.
        spans = [[0, next(iter(info.fields.values())).shape[0]]]
    pin = Pin(info.import_id, spans, info.appends)
    return pin.with_appends_of(pin)
