"""Shows which tensors PyTorch drew in a process that nobody has seeded.

Such a script asks for any draw, so a checkpoint's serves as well as its own. All other weights were
given. A process knows the seed that it drew, so its draws are made again, and a tensor counts only
if it is found among them, scaled and shifted. Whatever is not found counts as given.
"""

import itertools
import math
import re
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

CHOSEN_SEED_MAX = 1 << 32
"""The seed that PyTorch draws is larger, except once in millions of times."""
_WORDS = 624
"""In a state of the Mersenne Twister."""
_CHUNK = 128 * _WORDS
_OTHER_DRAWS_MAX = 1 << 28
"""The search ends after this many more draws than the tensors explain."""
_BLOCK, _WINDOW = 16, 32
"""PyTorch turns each block of uniform draws into normal ones, by the Box-Muller transform."""
_WITHIN_HALVES = 0x7F7F7F7F
_FITTED_MIN, _SAMPLE = 4, 512

Values = np.ndarray[Any, Any]


class Law(NamedTuple):
    """A tensor is `scale * draws + shift`."""

    kind: str
    scale: float
    shift: float

    def is_close(self, other: "Law") -> bool:
        gaps = abs(self.scale - other.scale), abs(self.shift - other.shift)
        return self.kind == other.kind and max(gaps) <= 0.01 * abs(self.scale)


def chosen_seed() -> int | None:
    return torch.initial_seed() if torch.initial_seed() < CHOSEN_SEED_MAX else None


def laws_of(tensors: Mapping[str, Tensor]) -> dict[str, Law]:
    """Of those that are unseeded draws."""
    if chosen_seed() is not None:
        return {}
    varied = {
        name: each.detach()
        for name, each in tensors.items()
        if each.is_floating_point() and each.layout is torch.strided and each.numel()
        if each.min() < each.max() or (each.numel() == 1 and not _is_round(each.item()))
    }
    weights = {name: tensors.get(re.sub("bias$", "weight", name), x) for name, x in varied.items()}
    bounds = {name: each[0].numel() ** -0.5 for name, each in weights.items() if each.dim() > 1}
    return _Search(varied, bounds).laws() if varied else {}


def _is_round(value: float) -> bool:
    return bool(np.float32(f"{value:.3g}") == np.float32(value))


class _Search:
    def __init__(self, tensors: dict[str, Tensor], bounds: dict[str, float]) -> None:
        """`bounds` are those within which PyTorch's layers draw by default."""
        self._bounds = bounds
        self._left, self._found = tensors, dict[str, Law]()
        self._ends: list[tuple[int, int, Law]] = []
        self._twister = np.random.MT19937()
        self._states: list[Any] = [np.random.RandomState(torch.initial_seed() % 2**32).get_state()]
        """At the start of each chunk."""

    def laws(self) -> dict[str, Law]:
        windows: dict[int, list[tuple[str, int]]] = {}
        for name, tensor in self._left.items():
            # Rounding to few bits may spoil a window.
            for at, key in itertools.islice(_windows(tensor), 2 if tensor.itemsize > 2 else None):
                windows.setdefault(key, []).append((name, at))
        is_wanted = np.zeros(1 << 23, bool)
        is_wanted[[key >> 8 for key in windows]] = True
        small = [name for name, each in self._left.items() if each.numel() < _WINDOW + _BLOCK]
        for start, draws in self._chunks():
            keys = _keys(draws)
            for hit in np.flatnonzero(is_wanted[keys >> 8]).tolist():
                for name, at in windows.get(int(keys[hit]), ()):
                    self._try(name, start + hit - at)
            normals = _normals_at(draws) if any(name in self._left for name in small) else ()
            for name in small:
                if name in self._left:
                    hits, law = _places_of_small(self._left[name], self._bounds.get(name), draws)
                    for hit in hits:
                        self._try(name, start + hit, law)
                if name in self._left:
                    for hit in _places_of_normal(self._left[name], *normals):
                        self._try(name, start + hit)
            self._try_neighbours(small)
            if not self._left:
                break
        return self._found

    def _chunks(self) -> Iterator[tuple[int, Values]]:
        """They overlap by a window, and end where the process has got to."""
        words = np.frombuffer(torch.get_rng_state().numpy(), np.uint64, _WORDS, offset=24)
        if np.array_equal(words, self._states[0][1]):
            return
        key = words.astype(np.uint32)
        self._twister.state = {"bit_generator": "MT19937", "state": {"key": key, "pos": 0}}
        newest = _uniform(self._twister.random_raw(2))
        explained = 4 * sum(each.numel() for each in self._left.values())
        for start in range(0, explained + _OTHER_DRAWS_MAX, _CHUNK):
            yield start, (draws := self._draws(start, _CHUNK + _WINDOW))
            if (draws[:_CHUNK].reshape(-1, _WORDS)[:, :2] == newest).all(1).any():
                return

    def _draws(self, start: int, count: int) -> Values:
        number, skipped = divmod(start, _CHUNK)
        while len(self._states) <= number:
            self._twister.state = self._states[-1]
            self._twister.random_raw(_CHUNK, output=False)
            self._states.append(self._twister.state)
        self._twister.state = self._states[number]
        return _uniform(self._twister.random_raw(skipped + count)[skipped:])

    def _try_neighbours(self, small: list[str]) -> None:
        while self._ends:
            start, end, law = self._ends.pop()
            for name in [each for each in small if each in self._left]:
                self._try(name, end, law)
                if name in self._left:
                    self._try(name, start - self._left[name].numel(), law)

    def _try(self, name: str, start: int, likely: Law | None = None) -> None:
        if name not in self._left or start < 0:
            return
        tensor, count = self._left[name], self._left[name].numel()
        values = tensor.flatten()
        # A short look first, since most hits are by chance.
        part = values[:_SAMPLE] if count > 2 * _SAMPLE and values[_SAMPLE - 1] else values
        law = _fitted(part, self._draws(start, len(part) + 2 * _BLOCK), likely)
        if not law or not (
            part is values or _fits(values, self._draws(start, count + _BLOCK), law)
        ):
            return
        redrawn = _BLOCK if law.kind == "normal" and count % _BLOCK else 0
        self._found[name] = law
        self._ends.append((start, start + count + redrawn, law))
        del self._left[name]


def _uniform(words: Values) -> Values:
    draws: Values = (words.astype(np.uint32) & 0xFFFFFF).astype(np.float32) / (1 << 24)
    return draws


def _keys(values: Values) -> Values:
    """For each window, where its values rise. That survives scaling."""
    keys: Values = np.append(values[1:] > values[:-1], False).astype(np.uint32)
    for shift in (1, 2, 4, 8, 16):
        keys = keys[:-shift] | keys[shift:] << shift
    return keys & _WITHIN_HALVES


def _windows(tensor: Tensor) -> Iterator[tuple[int, int]]:
    """Places with their keys. Each has one as uniform draws, and one as normal ones."""
    last = tensor.numel() // _BLOCK - 3
    for at in {last * quarter // 4 * _BLOCK for quarter in range(5)} if last >= 0 else ():
        values = tensor.flatten()[at : at + _WINDOW].double().numpy()
        x, y = values.reshape(-1, 2, _BLOCK // 2).transpose(1, 0, 2)
        polar = np.stack([np.hypot(x, y), np.arctan2(y, x) % math.tau], 1).flatten()
        yield from ((at, int(_keys(each)[0])) for each in (values, polar) if values.all())


def _places_of_small(
    tensor: Tensor, bound: float | None, draws: Values
) -> tuple[list[int], Law | None]:
    """Too few values to fit a law to must have that of a layer's defaults."""
    values = tensor.flatten().float().numpy()
    if len(values) >= _FITTED_MIN:
        return _in_proportion(values, draws[:-2], draws[1:-1], draws[2:]), None
    if bound is None:
        return [], None
    hits = np.flatnonzero(abs((2 * draws - 1) * bound - values[0]) < 3e-7 * bound)
    return hits.tolist(), Law("uniform", 2 * bound, -bound)


def _in_proportion(values: Values, *drawn: Values) -> list[int]:
    """The places at which three draws lie as the first three values do."""
    first, second = values[1:3] - values[0]
    misfit = (drawn[1] - drawn[0]) * second - (drawn[2] - drawn[0]) * first
    return np.flatnonzero(abs(misfit) < 3e-5 * np.ptp(values)).tolist()


def _normals_at(draws: Values) -> tuple[Values, Values, Values]:
    """For each place, the first value of a block, and the two of a pair, that begins there."""
    block = np.sqrt(-2 * np.log(1 - draws[:-8])) * np.cos(math.tau * draws[8:])
    # Fewer values than a block come in pairs, each from two draws of two words.
    fine = draws * 8 % 1 + 2**-22
    radius, angle = np.sqrt(-2 * np.log(1 - fine[2:])), math.tau * fine[:-2]
    return block, radius * np.cos(angle), radius * np.sin(angle)


def _places_of_normal(tensor: Tensor, *normals: Values) -> list[int]:
    (block, cosines, sines), values = normals, tensor.flatten().float().numpy()
    if (count := len(values)) >= _BLOCK:
        at, skipped = (count - _BLOCK, count) if count % _BLOCK else (0, 0)
        return [
            x - skipped for x in _in_proportion(values[at:], block[:-2], block[1:-1], block[2:])
        ]
    # The first may be left over from an earlier pair.
    rests = [each for each in (values, values[1:]) if len(each) >= _FITTED_MIN]
    return [
        x for each in rests for x in _in_proportion(each, cosines[:-4], sines[:-4], cosines[4:])
    ]


def _fitted(tensor: Tensor, draws: Values, likely: Law | None) -> Law | None:
    values = tensor.double().numpy()
    is_drawn = values != 0
    if len(values) < _BLOCK:
        pairs = np.stack(_normals_at(draws)[1:], 1)[::4].flatten().astype(np.float64)
        for y in (each for each in (values, values[1:]) if len(each) >= _FITTED_MIN):
            slope, offset = np.polyfit(x := pairs[: len(y)], y, 1)
            if abs(slope * x + offset - y).max() < 3e-5 * np.ptp(y):
                return Law("normal", float(slope), float(offset))
    for kind in ("uniform", "normal", "inverted") if len(values) >= _BLOCK else ("uniform",):
        x, y = _formed(kind, draws, len(values))[is_drawn].astype(np.float64), values[is_drawn]
        law = likely
        if len(x) >= _FITTED_MIN:
            scale = float(((x - x.mean()) * y).sum() / np.square(x - x.mean()).sum())
            law = Law(kind, scale, float(y.mean() - scale * x.mean()))
        if law and law.kind == kind and len(x) and _fits(tensor, draws, law):
            return law
    return None


def _fits(tensor: Tensor, draws: Values, law: Law) -> bool:
    """Zeros, as of a padding row, are left out."""
    values = tensor.float().numpy()
    slack = max(2 * torch.finfo(tensor.dtype).eps, 1e-5) * abs(values).max()
    gaps = _formed(law.kind, draws, len(values)) * law.scale + law.shift - values
    return bool(abs(gaps).max(where=values != 0, initial=0) < slack)


def _formed(kind: str, draws: Values, count: int) -> Values:
    if kind == "uniform":
        return draws[:count]
    if kind == "inverted":
        # As `trunc_normal_` draws in earlier releases of PyTorch.
        return torch.from_numpy(2 * draws[:count] - 1).erfinv().nan_to_num().numpy()
    normal, whole = np.empty(count, np.float32), count - count % _BLOCK
    normal[:whole] = _normal(draws[:whole])
    if whole < count:
        normal[-_BLOCK:] = _normal(draws[count : count + _BLOCK])
    return normal


def _normal(draws: Values) -> Values:
    first, second = draws.reshape(-1, 2, _BLOCK // 2).transpose(1, 0, 2)
    radius, angle = np.sqrt(-2 * np.log(1 - first)), math.tau * second
    return np.stack([radius * np.cos(angle), radius * np.sin(angle)], 1).flatten()
