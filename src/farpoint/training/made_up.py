"""Tries the researcher's functions on made-up records, in the researcher's own process."""

import contextlib
from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from farpoint.training.generators import local_generators
from farpoint.training.results import named
from farpoint.training.settings import Batch, Metric


def made_up_batch(layouts: Mapping[str, Any], classes: Sequence[int]) -> dict[str, Tensor]:
    """A record for each of the classes. Values lie from 0 to 1, which suits most losses."""
    source = torch.Generator().manual_seed(0)
    batch = {}
    for field, layout in sorted(layouts.items()):
        dtype, shape = getattr(torch, layout.dtype), (len(classes), *layout.shape[1:])
        brightness = 0.2 + 0.7 * torch.tensor(classes).view(-1, *[1] * len(shape[1:]))
        values = torch.rand(shape, generator=source)
        if dtype.is_floating_point or dtype.is_complex:
            batch[field] = (values * brightness).to(dtype)
        elif values.numel() == len(classes):
            batch[field] = (brightness > 0.5).to(dtype)
        else:
            batch[field] = (values < brightness).to(dtype)
    return batch


@torch.no_grad()
def tried(function: Metric, model: nn.Module, batch: Batch, seed: int = 0) -> Tensor | None:
    """All that it gives, in one row. None if it fails: it may need real records, or a site."""
    with contextlib.suppress(Exception), local_generators(seed):
        values = named(function(model, {k: v.clone() for k, v in batch.items()}), "it").values()
        row = torch.cat([(value * 1.0).reshape(-1) for value in values])
        return row if row.is_cpu and row.isfinite().all() else None
    return None
