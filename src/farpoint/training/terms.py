"""What makes a run the same run, so that one never goes on from another's checkpoint."""

import dataclasses
import re
from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

import farpoint as fp
from farpoint.training import unseeded
from farpoint.training.batches import batch_size_for
from farpoint.training.changes import built_on
from farpoint.training.fingerprint import UNKNOWN, of_tensor
from farpoint.training.kept_local import named_tensors, not_kept
from farpoint.training.learner import Recipe, held_by
from farpoint.training.records import Pin, Records, Selection
from farpoint.training.replication import copy_on
from farpoint.training.roster import log
from farpoint.training.state import Snapshot

Terms = dict[str, Any]
"""In JSON's types. Where a term is a dict, only the keys that both runs have are compared."""

_PINS = "pins"
CODE, CONDITION = "code", "what where computes"
_INITIAL, GENERATORS = "initial values", "initial states of generators"
UNSEEDED = "generators that were unseeded"
_MARKS = "like fields are marked"
_SEED = "seed of the initial values"
_DRAWN = "laws of the unseeded initial values"
_BY_COUNT = ("records", "batch sizes")
_EARLIER_SETTINGS: Terms = {
    "privacy": None,
    "average_bits": None,
    "overlap_rounds": False,
    "outer_optimizer": None,
    "keep_local": [],
}
"""What a run had whose release lacked these settings."""


def terms_of(recipe: Recipe, datasets: Mapping[str, Records], saved: Terms) -> Terms:
    """Sites that sit a part of the run out keep their terms from `saved`."""
    model = recipe.model
    tensors = (*model.named_parameters(), *model.named_buffers())
    # Copying a function's object could fail, and `_optimization` describes this one.
    terms = dataclasses.asdict(dataclasses.replace(recipe.settings, outer_optimizer=None))
    terms["keep_local"], terms[_MARKS] = list(recipe.settings.keep_local), recipe.marks_fields
    terms["model"] = [f"{name} {t.dtype} {list(t.shape)} {t.requires_grad}" for name, t in tensors]
    terms |= _optimization(recipe)
    asked = recipe.settings.batch_size
    by_site: dict[str, Callable[[Records], Any]] = {
        "dataset": lambda each: each.selection.dataset,
        "rows": lambda each: each.digest,
        "where": lambda each: each.selection.where is not None,
        CONDITION: lambda each: each.condition and each.condition.digest,
        "records": lambda each: each.count,
        "batch sizes": lambda each: batch_size_for(each, asked),
        _PINS: lambda each: each.pin,
    }
    for name, term in by_site.items():
        terms[name] = saved.get(name, {}) | {site: term(each) for site, each in datasets.items()}
    terms[_INITIAL] = saved.get(_INITIAL) or {name: of_tensor(each) for name, each in tensors}
    terms[_SEED] = saved.get(_SEED, None if saved else unseeded.chosen_seed())
    # None stands for a run that began in a release which did not look.
    terms[_DRAWN] = saved.get(_DRAWN) if _INITIAL in saved else unseeded.laws_of(dict(tensors))
    return terms


def marks_fields(saved: Terms) -> bool:
    """A run that release 0.3.0 or an earlier one began must issue what it issued then."""
    return bool(saved.get(_MARKS, not saved))


def pins_in(saved: Terms, selections: Mapping[str, Selection]) -> dict[str, Pin]:
    if _PINS not in saved:
        return {site: Pin(None, [[0, count]]) for site, count in saved.get("records", {}).items()}
    return {
        site: Pin(*pin)
        for site, pin in saved[_PINS].items()
        if site in selections and selections[site].dataset == saved["dataset"][site]
    }


def check_same(saved: Terms, terms: Terms, datasets: Mapping[str, Records], source: str) -> None:
    """A checkpoint of an earlier release lacks some terms, and gains them when it is replaced."""
    saved = _EARLIER_SETTINGS | saved
    if unknown := [path for path, value in terms.get(CODE, {}).items() if value == UNKNOWN]:
        raise fp.SetupError(
            f"{source} may be of another run: {unknown[0]} cannot be compared, since nothing about "
            "that tensor may leave its site. Give check_code=False if it has the same values"
        )
    smaller = {site for site, each in datasets.items() if each.has_withdrawals}
    apart = (_PINS, _INITIAL, _SEED, _DRAWN)
    for name in [name for name in terms if name in saved and name not in apart]:
        old, new = saved[name], terms[name]
        if isinstance(old, dict) and isinstance(new, dict):
            keys = (old.keys() & new.keys()) - (smaller if name in _BY_COUNT else set())
            keys = {key for key in keys if old[key] != new[key]}
            old, new = ({key: each[key] for key in sorted(keys)} for each in (old, new))
        if old != new and name == CODE:
            path = min(old, key=len)
            values = "" if "#" in old[path] + new[path] else f": {old[path]}, not {new[path]}"
            raise fp.SetupError(
                f"{source} is of a run that differs in {path}{values}. Use another checkpoint to "
                "start afresh, or give check_code=False if the change does not affect training"
            )
        if old != new:
            is_shown = name not in (CONDITION, "rows") and len(repr((old, new))) < 400
            raise fp.SetupError(
                f"{source} is of a run that differs in {name}"
                f"{f': {old}, not {new}' if is_shown else ''}. Use the same settings to resume "
                "it, or another checkpoint to start afresh"
            )


def check_same_start(start: Snapshot, model: nn.Module, source: str) -> None:
    """Initial values may differ only where both runs drew them alike, without a seed."""
    saved = start.notes["terms"]
    digests, tensors = saved.get(_INITIAL, {}), dict(named_tensors(model))
    other = [
        name for name, x in tensors.items() if name in digests and digests[name] != of_tensor(x)
    ]
    if not other:
        return
    now = unseeded.laws_of(tensors) if saved.get(_SEED) is None else {}
    before = now if (laws := saved.get(_DRAWN)) is None else laws
    drawn = {x for x in now.keys() & before.keys() if now[x].is_close(unseeded.Law(*before[x]))}
    refused = [name for name in other if name not in drawn]
    if refused and drawn.intersection(other):
        refused = [name for name in refused if not _follows(name, drawn, model)]
    if refused:
        raise fp.SetupError(
            f"{source} is of a run that differs in the model's {refused[0]}, and the two are not "
            "both unseeded draws. Use another checkpoint to train the given weights, or give "
            "check_code=False to go on with the checkpoint's"
        )
    unknown = "" if laws is not None else ", though it cannot be verified that those were drawn too"
    log.warning(
        "%s is of a run that began with other values of %s. This script draws them without a "
        "seed, so training goes on with the checkpoint's weights%s",
        *(source, other[0], unknown),
    )


def _follows(name: str, drawn: set[str], model: nn.Module) -> bool:
    """Whether a normalisation of drawn weights has computed this tensor from them."""
    tensors = dict(named_tensors(model))
    for norm, direction in (("_g", "_v"), (".original0", ".original1")):
        if name.endswith(norm) and (weight := name.removesuffix(norm) + direction) in drawn:
            values, shape = tensors[weight].detach(), tensors[name].shape
            return torch.allclose(values.square().sum_to_size(shape).sqrt(), tensors[name])
    stem = re.sub(r"(\.\d+\.)?_[uv]$", "", name)
    is_estimate = name in dict(model.named_buffers()) and stem != name
    return is_estimate and not drawn.isdisjoint([f"{stem}_orig", f"{stem}.original"])


def check_same_records(
    pins: Mapping[str, Pin], datasets: Mapping[str, Records], *, is_strict: bool
) -> None:
    """`pins` are the checkpoint's. Unless strict, the researcher vouches for the records."""
    for site, each in datasets.items():
        if site in pins and pins[site].import_id is not None and not pins[site].holds_in(each.pin):
            change = f"{each.title} was imported again or restored since the checkpoint was written"
            if is_strict:
                raise fp.SetupError(
                    f"{change}, so its rows may be other records. Use another checkpoint to start "
                    "afresh, or give check_code=False if they are the same, in the same order"
                )
            log.warning("%s: its rows are taken to be the same records", change)
        elif is_strict:
            each.check_cohort_stays()


def _optimization(recipe: Recipe) -> Terms:
    """The optimizer and the schedule as they start, from a trial on the CPU."""
    # The maker may edit the model that it is given.
    recipe = dataclasses.replace(recipe, model=copy_on(recipe.model, torch.device("cpu")))
    optimizer = recipe.optimizer(recipe.model)
    names = {id(parameter): name for name, parameter in recipe.model.named_parameters()}
    groups = {
        f"{key} of group {number}": _text(
            [names.get(id(each)) for each in value] if key == "params" else value
        )
        for number, group in enumerate(optimizer.param_groups)
        for key, value in group.items()
    }
    scheduler = recipe.scheduler(optimizer) if recipe.scheduler else None
    schedule = {k: _text(v) for k, v in scheduler.state_dict().items()} if scheduler else {}
    return {
        "outer_optimizer": _outer_terms(recipe, optimizer),
        "optimizer": type(optimizer).__name__,
        "scheduler": type(scheduler).__name__,
        "optimizer settings": groups | {"groups": len(optimizer.param_groups)},
        "scheduler settings": schedule,
    }


def _outer_terms(recipe: Recipe, inner: Optimizer) -> list[str] | None:
    model, settings = recipe.model, recipe.settings
    trained = [each for each in held_by(inner, model) if each.requires_grad]
    averaged = not_kept(model, trained, settings.keep_local)
    if not settings.outer_optimizer or not averaged:
        return None
    optimizer = built_on(averaged, settings.outer_optimizer)
    groups = [group | {"params": len(group["params"])} for group in optimizer.param_groups]
    return [type(optimizer).__name__, *map(_text, groups)]


def _text(value: Any) -> str:
    if isinstance(value, Tensor):
        return _text(value.tolist())
    if isinstance(value, Mapping):
        return _text(list(value.items()))
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(_text, value))}]"
    if isinstance(value, int | float):
        return f"{value:.12g}"
    return str(value) if value is None or isinstance(value, str) else type(value).__name__
