"""Which records a site trains on at each step. It depends on the seed and the step alone."""

import torch
from torch import Tensor

from farpoint.training.generators import derived_seed
from farpoint.training.records import Records

BATCH_SIZE = 32


def batch_size_for(records: Records, asked: int | None) -> int:
    """No batch is smaller than its grant allows."""
    if asked is not None and asked < records.least:
        raise ValueError(
            f"batch_size is {asked}, but {records.site.name} releases only aggregates of "
            f"{records.least} or more records of {records.selection.dataset!r}: raise it, and "
            "lower micro_batch_size to save memory"
        )
    return min(asked or max(BATCH_SIZE, records.least), records.count)


class Batches:
    """Each epoch has a new order, and takes that order's first `used` records in equal batches."""

    def __init__(self, records: Records, seed: int, per_epoch: int, used: int) -> None:
        self._records = records
        self._seeds = (seed, records.site.name)
        self._per_epoch, self._used = per_epoch, used
        self._epoch = -1
        self._order = torch.empty(0)

    @classmethod
    def of_size(cls, records: Records, seed: int, asked: int | None) -> "Batches":
        """An epoch leaves out the records that do not fill a batch."""
        size = batch_size_for(records, asked)
        return cls(records, seed, records.count // size, records.count // size * size)

    def at(self, step: int) -> Tensor:
        epoch, position = divmod(step, self._per_epoch)
        if epoch != self._epoch:
            source = torch.Generator().manual_seed(derived_seed(*self._seeds, "epoch", epoch))
            order = torch.randperm(self._records.count, generator=source)
            self._order, self._epoch = self._records.rows(order), epoch
        start, stop = (each * self._used // self._per_epoch for each in (position, position + 1))
        return self._order[start:stop]
