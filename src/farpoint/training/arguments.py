"""Checks the Trainer's arguments, and gives each site its own."""

from collections.abc import Callable, Iterable, Mapping
from typing import Any

from torch import Tensor, nn

import farpoint as fp
from farpoint.training.records import Selection
from farpoint.training.settings import Batch, Rows
from farpoint.training.shared_memory import check_apart

_EXAMPLES = {
    "loss": "lambda model, batch: F.cross_entropy(model(batch['scans']), batch['labels'])",
    "optimizer": "lambda model: torch.optim.AdamW(model.parameters())",
    "scheduler": "lambda optimizer: torch.optim.lr_scheduler.StepLR(optimizer, 1000)",
}


def check_makers(model: object, **functions: object) -> None:
    if not isinstance(model, nn.Module):
        raise TypeError(f"model is a {type(model).__name__}: give a torch.nn.Module")
    check_apart(model)
    for name, function in functions.items():
        if not callable(function) or isinstance(function, type):
            raise TypeError(f"{name} must be a function, such as `{_EXAMPLES[name]}`")


def chosen_sites(
    session: "fp.Session", dataset: str | Mapping[str, str], sites: "Iterable[fp.Site | str] | None"
) -> "dict[str, fp.Site]":
    if sites is None:
        sites = dataset if isinstance(dataset, Mapping) else session.sites
    given = [sites] if isinstance(sites, str) else sites
    names = sorted({site if isinstance(site, str) else site.name for site in given})
    if not names or not session.sites.keys() >= set(names):
        raise ValueError(f"the sites are {names}: give one or more of {list(session.sites)}")
    return {name: session.sites[name] for name in names}


def selections(
    sites: Iterable[str],
    dataset: str | Mapping[str, str],
    rows: Rows | Mapping[str, Rows] | None,
    where: Callable[[Batch], Tensor] | None,
) -> dict[str, Selection]:
    sites = list(sites)
    names, chosen = _for_each(sites, dataset), _for_each(sites, rows)
    if not all(isinstance(name, str) for name in names):
        raise TypeError(f"dataset must be a name, or a dict with a name for each of {sites}")
    if rows is not None and any(each is None or callable(each) for each in chosen):
        raise TypeError(f"rows must be row numbers, or a dict with those of each of {sites}")
    if where is not None and not callable(where):
        raise TypeError("where must be a function, such as `lambda data: data['age'] > 60`")
    each_site = zip(sites, names, chosen, strict=True)
    return {site: Selection(name, own, where) for site, name, own in each_site}


def _for_each(sites: list[str], given: Any) -> list[Any]:
    return [given.get(site) if isinstance(given, Mapping) else given for site in sites]
