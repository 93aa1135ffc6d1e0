"""Which records a site trains on at each step. It depends on the seed and the step alone."""

import hashlib

import torch
from torch import Tensor

import farpoint as fp

BATCH_SIZE = 32
_RECORDS_FLOOR = 2
"""One record is never an aggregate."""


def derived_seed(*parts: int | str) -> int:
    """The first 8 bytes of the SHA-256 of the parts, joined by slashes."""
    return int.from_bytes(hashlib.sha256("/".join(map(str, parts)).encode()).digest()[:8], "big")


class Batches:
    """The batches of one site's dataset, none of them smaller than its grant allows."""

    def __init__(self, site: "fp.Site", dataset: str, size: int | None, seed: int) -> None:
        self.records, least = _extent(site, dataset)
        if size is not None and size < least:
            raise ValueError(
                f"batch_size is {size}, but {site.name} releases only aggregates of {least} or "
                f"more records of {dataset!r}: raise it, and lower micro_batch_size to save memory"
            )
        self.size = min(size or max(BATCH_SIZE, least), self.records)
        self._seeds = (seed, site.name)
        self._epoch = -1
        self._order = torch.empty(0)

    def at(self, step: int) -> Tensor:
        """Each epoch has a new order, and leaves out the records that do not fill a batch."""
        epoch, position = divmod(step, self.records // self.size)
        if epoch != self._epoch:
            source = torch.Generator().manual_seed(derived_seed(*self._seeds, "epoch", epoch))
            self._order, self._epoch = torch.randperm(self.records, generator=source), epoch
        return self._order[position * self.size : (position + 1) * self.size]

    def covering(self) -> tuple[Tensor, ...]:
        """Every record once, in order, with the remainder spread over the batches."""
        return torch.arange(self.records).tensor_split(self.records // self.size)


def _extent(site: "fp.Site", dataset: str) -> tuple[int, int]:
    """How many records there are, and the fewest whose aggregate may leave."""
    catalogue = site.datasets()
    if dataset not in catalogue:
        raise fp.AccessDenied(
            f"{site.name} has no dataset {dataset!r} that you may open; it has {list(catalogue)}. "
            "Ask its steward for a grant, or leave it out of `sites`"
        )
    info = catalogue[dataset]
    if info.owner is None and info.release != "aggregates":
        raise fp.ReleaseRefused(
            f"your grant on {dataset!r} at {site.name} lets no loss or gradient leave: ask its "
            "steward to allow aggregates, or leave it out of `sites`"
        )
    lengths = {layout.shape[0] for layout in info.fields.values()}
    if len(lengths) != 1:
        raise ValueError(f"the fields of {dataset!r} at {site.name} differ in number of records")
    records, least = lengths.pop(), max(info.min_records or 0, _RECORDS_FLOOR)
    if records < least:
        raise fp.ReleaseRefused(
            f"{dataset!r} at {site.name} has {records} records, and only aggregates of {least} or "
            "more may leave: leave it out of `sites`"
        )
    return records, least
