"""The tensors that the researcher's code keeps at the sites, such as caches and running means.

The witness knows them from the operations that made or wrote them, wherever Python holds them.
`known` are always those that a member's state has, which are saved in their own way.
"""

import contextlib
from collections.abc import Iterable, Mapping

import torch
from torch import Tensor

import farpoint as fp
from farpoint.training.digests import Digest
from farpoint.training.roster import LOSSES
from farpoint.training.state import Frozen

_PART = "kept "
_TENSORS_A_PART = 256
_COMPARED_BYTES_MAX = 16 << 20

Kept = fp.Witness.Kept


class Copies:
    """Of those that later steps may write to or replace. They stay at their sites."""

    def __init__(self, witness: fp.Witness, known: list[Tensor]) -> None:
        living = [each for each in _of_steps(witness, known) if not each.is_missing]
        newest = {(each.device, each.role): each for each in living if each.is_made}
        self._witness, self._calls = witness, witness.calls
        self._copies: list[tuple[Kept, Tensor]] = []
        for kept in dict.fromkeys([*(x for x in living if x.is_written), *newest.values()]):
            with contextlib.suppress(*LOSSES):
                if (whole := kept.whole()) is not None:
                    self._copies.append((kept, whole.clone()))

    def restore(self, known: list[Tensor]) -> None:
        """A tensor that has taken another's place, as in `x = x + 1`, gets that one's value."""
        dropped, pairs = {}, []
        for kept, copy in self._copies:
            if kept.whole() is None:
                dropped[kept] = copy
            elif kept.is_written:
                pairs.append((kept, copy))
        made = _of_steps(self._witness, known) if dropped else []
        later = [each for each in made if each.is_made and each.call > self._calls]
        for device in {each.device for each in dropped}:
            olds, news = ([x for x in own if x.device == device] for own in (dropped, later))
            alike, unclear = _matched(olds, news)
            pairs += [(new, dropped[old]) for old, new in alike]
            if unclear:
                with self._witness.dry():
                    for each in unclear:
                        each.is_hollow = True
        for kept, copy in pairs:
            with contextlib.suppress(*LOSSES):
                _fill(self._witness, kept, copy.clone())


def for_checkpoint(
    witness: fp.Witness, known: list[Tensor], sites: Mapping[torch.device, str]
) -> tuple[dict[str, dict[str, Frozen]], dict[str, str]]:
    """Each site's further parts, and digests of the tensors that the run only reads."""
    values: dict[str, list[tuple[str, Tensor]]] = {name: [] for name in sites.values()}
    digests = {}
    for kept, whole in _leaving(each for each in witness.kept(known) if each.device in sites):
        if kept.is_made or kept.is_written:
            values[sites[kept.device]].append((kept.name, whole))
        elif len(whole) <= _COMPARED_BYTES_MAX:
            digests[kept.name] = Digest([whole])
    parts = {
        site: {
            f"{_PART}{at}": Frozen.of(dict(own[at : at + _TENSORS_A_PART]))
            for at in range(0, len(own), _TENSORS_A_PART)
        }
        for site, own in values.items()
    }
    return parts, {name: each.value() for name, each in digests.items()}


def has_made(witness: fp.Witness, known: list[Tensor]) -> bool:
    return any(each.is_made or each.is_written for each in _of_steps(witness, known))


def are_among(parts: Iterable[str]) -> bool:
    return any(name.startswith(_PART) for name in parts)


def load(
    witness: fp.Witness, known: list[Tensor], parts: Mapping[str, Frozen], device: torch.device
) -> None:
    by_name = {each.name: each for each in witness.kept(known) if each.device == device}
    for part in (each for name, each in parts.items() if name.startswith(_PART)):
        for name, value in part.thawed(device).items():
            if name in by_name:
                _fill(witness, by_name[name], value)


def differs(witness: fp.Witness, known: list[Tensor], digests: Mapping[str, str]) -> bool:
    """Whether a tensor that the run only reads has another value than the checkpoint's run saw."""
    read = (x for x in witness.kept(known) if x.name in digests and not x.is_written)
    # The next step finds out that a site is lost.
    with contextlib.suppress(*LOSSES):
        now = {kept.name: Digest([whole]) for kept, whole in _leaving(read)}
        return any(each.value() != digests[name] for name, each in now.items())
    return False


def copy_over(
    witness: fp.Witness, known: list[Tensor], source: torch.device, target: torch.device
) -> None:
    """What the run had at a site that was lost gets the value of its like at another."""
    own = [each for each in _of_steps(witness, known) if each.is_made or each.is_written]
    gone = {each.role: each for each in own if each.device == target and each.is_missing}
    present = {each.role: each for each in own if each.device == source}
    successors = dict(_matched(list(present.values()), list(gone.values()))[0])
    for kept, whole in _leaving(successors):
        _fill(witness, successors[kept], whole.to(target))


def _matched(olds: list[Kept], news: list[Kept]) -> tuple[list[tuple[Kept, Kept]], list[Kept]]:
    """Pairs that stand for the same, and the new ones that could stand for several.

    Roles differ where steps issue other operations, as with random flips. Order then decides.
    """
    by_role, roles = {each.role: each for each in olds}, {each.role for each in news}
    pairs, unclear = [(by_role[new.role], new) for new in news if new.role in by_role], []
    olds = [each for each in olds if each.role not in roles]
    news = [each for each in news if each.role not in by_role]
    for kind in {each.role[::2] for each in olds}:
        some, others = (
            sorted((x for x in own if x.role[::2] == kind), key=lambda x: (x.call, x.role))
            for own in (olds, news)
        )
        if len(some) == len(others):
            pairs += zip(some, others, strict=True)
        else:
            unclear += others
    return pairs, unclear


def _of_steps(witness: fp.Witness, known: list[Tensor]) -> list[Kept]:
    """What only a report made or wrote goes on with the rest of its Python."""
    return [each for each in witness.kept(known) if not each.is_of_aside]


def _fill(witness: fp.Witness, kept: Kept, value: Tensor) -> None:
    if (whole := kept.whole()) is not None:
        witness.replace(whole, value)


def _leaving(candidates: Iterable[Kept]) -> list[tuple[Kept, Tensor]]:
    """Those that have a value, and may leave their site."""
    pairs = [(each, each.whole()) for each in candidates if not each.is_missing]
    probes = [(kept, whole, fp.fetch(whole[:1])) for kept, whole in pairs if whole is not None]
    return [(kept, whole) for kept, whole, probe in probes if not probe.exception()]
