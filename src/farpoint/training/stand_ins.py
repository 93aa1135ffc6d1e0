"""Stands for a site's records while steps are run dry, when the site may be gone."""

from typing import Any

import torch
from torch import Tensor

import farpoint as fp
from farpoint.training.journal import Cohort
from farpoint.training.records import Reader, Records


class _PrivateStandIn(Reader):
    def sum(self, function: Any, rows: Tensor, **_: float) -> Any:
        return fp.Witness.sum_dry(function, self.fields)


class StandIn(Records):
    """It has what `Batches` and a learner use. Make it in a dry block."""

    def __init__(self, site: "fp.Site", cohort: Cohort, *, is_private: bool) -> None:
        self.site, self.count, self.least, self._rows = site, cohort.count, cohort.least, None
        fields = {
            name: torch.empty_strided(
                [2, *shape], stride, dtype=getattr(torch, dtype), device=site.device
            )
            for name, (dtype, shape, stride) in cohort.fields.items()
        }
        self.source = (_PrivateStandIn if is_private else Reader)(fields, None)


def cohort_of(records: Records) -> Cohort:
    fields = {
        name: (layout.dtype, list(layout.shape[1:]), list(layout.stride))
        for name, layout in records.info.fields.items()
    }
    return Cohort(records.count, records.least, fields)
