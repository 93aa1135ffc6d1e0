"""The tensors that the researcher's code keeps at the sites, such as caches and running means.

The witness knows them from the operations that made or wrote them, wherever Python holds them.
`known` are always those that a member's state has, which are saved in their own way.
"""

import contextlib
from collections.abc import Callable, Container, Iterable, Mapping

import torch
from torch import Tensor

import farpoint as fp
from farpoint.training import refusals
from farpoint.training.digests import Digest
from farpoint.training.fingerprint import UNKNOWN, of_sums
from farpoint.training.roster import LOSSES
from farpoint.training.state import Frozen

_PART = "kept "
_TENSORS_A_PART = 256

Kept = fp.Witness.Kept
Named = Callable[[], Mapping[str, Tensor]]
"""Gives the tensors that variables hold now, by their paths."""


class Copies:
    """Of those that later steps may write to or replace. They stay at their sites."""

    def __init__(self, witness: fp.Witness, known: list[Tensor], named: Named = dict) -> None:
        living = [each for each in _of_steps(witness, known) if not each.is_missing]
        newest = {(each.device, each.role): each for each in living if each.is_made}
        self._witness, self._calls, self._named = witness, witness.calls, named
        self._copies: dict[Kept, Tensor] = {}
        for kept in dict.fromkeys([*(x for x in living if x.is_written), *newest.values()]):
            with contextlib.suppress(*LOSSES):
                if (whole := kept.whole()) is not None:
                    self._copies[kept] = whole.clone()
        self._held = {path: x.detach() for path, x in (named() if newest else {}).items()}

    def restore(self, known: list[Tensor]) -> None:
        """A tensor that has taken another's place, as in `x = x + 1`, gets that one's value."""
        made = [each for each in _of_steps(self._witness, known) if each.is_made]
        values, unclear = self._by_variables(set(made)) if self._held else ({}, [])
        dropped = [each for each in self._copies if each.whole() is None]
        later = [x for x in made if x.call > self._calls and x not in values and x not in unclear]
        for device in {each.device for each in dropped}:
            olds, news = ([x for x in own if x.device == device] for own in (dropped, later))
            alike, others = _matched(olds, news)
            values |= {new: self._copies[old] for old, new in alike}
            unclear += others
        values = {kept: copy for kept, copy in self._copies.items() if kept.is_written} | values
        # All are copied first, since an entry of a queue may get the value of another.
        copies = {}
        for kept, value in values.items():
            with contextlib.suppress(*LOSSES):
                copies[kept] = value.clone()
        for kept, copy in copies.items():
            _fill(self._witness, kept, copy)
        if unclear:
            with self._witness.dry():
                for each in unclear:
                    each.is_hollow = True

    def _by_variables(self, made: set[Kept]) -> tuple[dict[Kept, Tensor], list[Kept]]:
        """The values for those that variables hold now, and those for which there is none."""
        witness = self._witness
        earlier: dict[Kept, dict[Kept | str, Tensor]] = {}
        for path, tensor in self._named().items():
            if (new := witness.kept_of(tensor)) and new in made and path in self._held:
                held = self._held[path]
                earlier.setdefault(new, {})[witness.kept_of(held) or path] = held
        values, unclear = {}, []
        for new, olds in earlier.items():
            (old, held), *others = olds.items()
            value = self._copies[old] if old in self._copies else witness.bytes_of(held)
            if others or value.device != new.device or len(value) != new.role[2]:
                unclear += [new] if others or old is not new else []
            elif old is not new:
                values[new] = value
        return values, unclear


def for_checkpoint(
    witness: fp.Witness, known: list[Tensor], sites: Mapping[torch.device, str]
) -> tuple[dict[str, dict[str, Frozen]], dict[str, str]]:
    """Each site's further parts, and digests of the tensors that the run only reads."""
    values: dict[str, list[tuple[str, Tensor]]] = {name: [] for name in sites.values()}
    digests = {}
    for kept, whole in _leaving(each for each in witness.kept(known) if each.device in sites):
        if kept.is_made or kept.is_written:
            values[sites[kept.device]].append((kept.name, whole))
        else:
            digests[kept.name] = Digest([whole])
    parts = {
        site: {
            f"{_PART}{at}": Frozen.of(dict(own[at : at + _TENSORS_A_PART]))
            for at in range(0, len(own), _TENSORS_A_PART)
        }
        for site, own in values.items()
    }
    return parts, {name: each.value() for name, each in digests.items()}


class Sums:
    """Stand for the digests of tensors that the run only reads, and that may not leave."""

    def __init__(self, witness: fp.Witness) -> None:
        self._witness = witness
        self._known: dict[str, tuple[int, str]] = {}
        """With each tensor's version, since one may be as large as a dataset."""

    def now(self, known: list[Tensor], named: Named, digested: Container[str]) -> dict[str, str]:
        """Of those that variables hold, since a storage's bytes have no axis of records."""
        read = (x for x in self._witness.kept(known) if not (x.is_made or x.is_written))
        left = {each for each in read if not each.is_missing and each.name not in digested}
        sums = {}
        for each in named().values() if left else ():
            if (kept := self._witness.kept_of(each)) and kept in left:
                name = f"{kept.name} {list(each.shape)} {each.stride()} {each.storage_offset()}"
                version = 0 if each.is_inference() else each._version
                if self._known.get(name, (None,))[0] != version:
                    self._known[name] = version, of_sums(each)
                sums[name] = self._known[name][1]
        return {name: each for name, each in sums.items() if each != UNKNOWN}

    def differ(self, known: list[Tensor], named: Named, digests: Mapping[str, str]) -> bool:
        now = self.now(known, named, digests) if any("[" in name for name in digests) else {}
        return any(digests.get(name, each) != each for name, each in now.items())


def has_made(witness: fp.Witness, known: list[Tensor]) -> bool:
    return any(each.is_made or each.is_written for each in _of_steps(witness, known))


def has_failed(witness: fp.Witness, tensors: Iterable[Tensor]) -> bool:
    """Whether a loss has reached one that steps made or wrote, at a site that still answers."""
    probes = []
    for each in tensors:
        if (kept := witness.kept_of(each)) and (kept.is_made or kept.is_written):
            with contextlib.suppress(*LOSSES):
                probes += [] if kept.is_missing else [fp.fetch(witness.bytes_of(each)[:1])]
    failures = [probe.exception() for probe in probes]
    return any(isinstance(each, LOSSES) for each in failures)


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


def of_given(witness: fp.Witness, weights: Mapping[str, Tensor]) -> dict[str, str]:
    """Digests of the parameters and buffers that the script has replaced, and no step has used."""
    new = {k: x for k, x in weights.items() if not (witness.kept_of(x) or witness.is_missing(x))}
    probes = {name: fp.fetch(witness.bytes_of(each)[:1]) for name, each in new.items()}
    failures = {name: each.exception() for name, each in probes.items()}
    for name, failure in failures.items():
        refusals.raise_if_passing(failure, new[name])
    digests = {name: Digest([each.detach()]) for name, each in new.items() if not failures[name]}
    return {name: each.value() for name, each in digests.items()}


def given_differ(
    witness: fp.Witness, weights: Mapping[str, Tensor], digests: Mapping[str, str]
) -> bool:
    with contextlib.suppress(*LOSSES):
        now = of_given(witness, {name: each for name, each in weights.items() if name in digests})
        return any(digests[name] != each for name, each in now.items())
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

    Order decides, since roles shift where steps issue other operations, as with random flips.
    """
    pairs: list[tuple[Kept, Kept]] = []
    unclear = []
    for kind in {each.role[::2] for each in olds}:
        some, others = (
            sorted((x for x in own if x.role[::2] == kind), key=lambda x: (x.call, x.role))
            for own in (olds, news)
        )
        if len(some) == len(others):
            pairs += zip(some, others, strict=True)
            continue
        by_role = {each.role: each for each in some}
        pairs += [(by_role[new.role], new) for new in others if new.role in by_role]
        if by_role.keys() - {each.role for each in others}:
            unclear += [each for each in others if each.role not in by_role]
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
    answers = [(kept, whole, probe.exception()) for kept, whole, probe in probes]
    for _, whole, failure in answers:
        refusals.raise_if_passing(failure, whole)
    return [(kept, whole) for kept, whole, failure in answers if not failure]
