"""The researcher's changed values in a checkpoint: numbers, text, tensors and containers of them.

Anything else comes back as a stand-in that raises when it is used. Code that only stores such a
value, as many models store their last activations, therefore resumes, and code that reads it fails.
"""

import collections
import random
from collections.abc import Callable, Collection, Mapping
from concurrent.futures import Future
from typing import Any, NoReturn

import numpy as np
import torch
from torch import Tensor

import farpoint as fp
from farpoint.training.own_state import holders
from farpoint.training.own_state.holders import ABSENT, WHOLE, Holder, Uncopied
from farpoint.training.own_state.tracking import Captured, OwnState, Place

_UNSAVED = ("unsaved",)
_EMPTY: dict[str, Callable[..., Any]] = {
    each.__name__: each
    for each in (
        *(int, float, list, set, bytearray, dict, random.Random, np.random.RandomState),
        *(collections.deque, collections.Counter, collections.OrderedDict, collections.defaultdict),
    )
}
"""What a checkpoint may ask to have made, so that opening one runs nobody's code."""
_ADVICE = (
    "Keep it in numbers, tensors over many records, lists or dicts, or in an object that is made "
    "before the Trainer. Or give check_code=False to go on without it"
)
left_by_runs: dict[Place, float] = {}
"""A Trainer that takes over from another in the same process finds these, not the first values."""


class Unsaved:
    def __init__(self, path: str) -> None:
        self._path = path

    def __repr__(self) -> str:
        return f"<{self._path}, which the checkpoint could not hold>"

    def _refuse(self, *_: Any, **__: Any) -> NoReturn:
        raise fp.SetupError(f"the run uses {self!r}. {_ADVICE}")

    def __getattr__(self, name: str) -> NoReturn:
        if name.startswith("__"):
            raise AttributeError(name)
        self._refuse()

    @classmethod
    def __torch_function__(cls, _: Any, __: Any, args: Any = (), kwargs: Any = None) -> NoReturn:
        flat = torch.utils._pytree.tree_leaves((args, kwargs))
        next(each for each in flat if isinstance(each, cls))._refuse()

    __bool__ = __len__ = __iter__ = __getitem__ = __setitem__ = __call__ = __next__ = _refuse
    __eq__ = __lt__ = __gt__ = __le__ = __ge__ = __float__ = __index__ = __neg__ = _refuse
    __add__ = __sub__ = __mul__ = __truediv__ = __matmul__ = __pow__ = __array__ = _refuse
    __radd__ = __rsub__ = __rmul__ = __rtruediv__ = __rmatmul__ = __rpow__ = _refuse
    __hash__ = object.__hash__


def encoded(
    captured: Captured, sites: Mapping[torch.device, str], present: Collection[str]
) -> list[Any]:
    """A path, a key, a value and a number's first value for each change, in types that
    `Frozen` can hold. Pointers are fetched, from the sites that are present."""
    encoder = _Encoder(captured, sites, present)
    entries: list[Any] = [(path, WHOLE, _UNSAVED, None) for path in captured.iterators]
    for path, owner in captured.given.items():
        for key, value in encoder.contents(owner, only_changed=True).items():
            initial = captured.initial.get((path, key))
            entries.append((path, encoder.encode(key), encoder.encode(value), initial))
    encoder.await_pointers()
    return entries


def restore(
    state: OwnState, entries: list[Any], home: torch.device | None, *, is_strict: bool
) -> None:
    """`home` takes every pointer, if given. Unless strict, what was not saved is left as it is."""
    decoder = _Decoder(state, home)
    changes = []
    for path, key, value, initial in entries:
        if initial is not None:
            _check_initial(state, (path, key), initial, is_strict=is_strict)
        decoder.path, decoder.is_whole = _title(path, key), True
        key, value, holder = decoder.decode(key), decoder.decode(value), state.holder_at(path)
        is_of_absent_site = isinstance(key, Unsaved)
        if is_of_absent_site or (not decoder.is_whole and state.may_be_cache(path, key)):
            continue
        is_contents = isinstance(holder, holders.Numbers | holders.GeneratorState)
        if holder and (decoder.is_whole or (is_strict and not is_contents)):
            changes.append((holder, {key: value}))
        elif is_strict:
            cause = "is not there to be restored" if decoder.is_whole else "could not be saved"
            raise fp.SetupError(f"the run had changed {path}, which {cause}. {_ADVICE}")
    state.write(changes)


def _title(path: str, key: Any) -> str:
    """An encoded key that is a pair ends with what tells it from others, such as a site's name."""
    if isinstance(key, str):
        return f"{path}.{key}" if key else path
    return f"{path}[{key[-1] if isinstance(key, tuple | list) else key}]"


def _check_initial(state: OwnState, place: Place, initial: float, *, is_strict: bool) -> None:
    """A sweep over where a changing number starts must not get its first run back."""
    given, state.initial[place] = state.initial.get(place, initial), initial
    if is_strict and repr(given) not in (repr(initial), repr(left_by_runs.get(place))):
        raise fp.SetupError(
            f"the checkpoint is of a run in which {_title(*place)} started at "
            f"{initial}, not {given}. Use another checkpoint to start afresh, or give "
            "check_code=False if that does not affect training"
        )


class _Encoder:
    def __init__(
        self, captured: Captured, sites: Mapping[torch.device, str], present: Collection[str]
    ) -> None:
        self._present = present
        self._changes, self._sites = captured.changes, sites
        self._paths = {id(value): path for path, value in captured.given.items()}
        self._made: dict[int, tuple[int, Any]] = {}
        self._arrivals: list[tuple[list[Any], Future[Tensor]]] = []

    def contents(self, owner: Any, *, only_changed: bool = False) -> dict[Any, Any]:
        if id(owner) in self._changes:
            values = self._changes[id(owner)][1]
            return {k: owner if isinstance(v, Uncopied) else v for k, v in values.items()}
        if only_changed or isinstance(owner, Tensor | np.ndarray):
            return {} if only_changed else {WHOLE: owner}
        holder = holders.holder_of_data(owner)
        return holder.read() if holder else {}

    def encode(self, value: Any) -> Any:
        kind = type(value)
        if value is None or kind in (bool, int, float, str):
            return value
        if id(value) in self._paths:
            return "given", self._paths[id(value)]
        if id(value) in self._made:
            return "again", self._made[id(value)][0]
        if kind in (tuple, torch.Size, bytes, frozenset):
            return kind.__name__, [self.encode(each) for each in value]
        if isinstance(value, torch.device | torch.dtype):
            return kind.__name__, self._sites.get(value, str(value))  # type: ignore[arg-type]
        if isinstance(value, np.generic):
            return "scalar", self.encode(np.asarray(value))
        return ("absent",) if value is ABSENT else self._of_changeable(value)

    def await_pointers(self) -> None:
        for entry, arrival in self._arrivals:
            is_unsaved = isinstance(arrival.exception(), fp.ReleaseRefused | fp.OperationFailed)
            entry.append(None if is_unsaved else arrival.result())

    def _of_changeable(self, value: Any) -> Any:
        number, maker = len(self._made), _maker_of(value)
        if isinstance(value, Tensor) and value.layout is torch.strided:
            where = self._sites.get(value.device)
            if where and where not in self._present:
                return _UNSAVED
            self._made[id(value)] = number, value
            entry = ["tensor", where, value.is_leaf and value.requires_grad]
            self._arrivals.append((entry, fp.fetch(self.contents(value)[WHOLE].detach())))
            return entry
        if isinstance(value, np.ndarray) and value.dtype.kind in "biufcSU":
            self._made[id(value)] = number, value
            data = np.frombuffer(self.contents(value)[WHOLE].tobytes(), np.uint8)
            return "array", value.dtype.str, value.shape, torch.from_numpy(data.copy())
        if maker is None:
            return _UNSAVED
        self._made[id(value)] = number, value
        items = self.contents(value).items()
        return "made", maker, [(self.encode(key), self.encode(each)) for key, each in items]


def _maker_of(value: Any) -> tuple[str, Any] | None:
    """How an empty object of this kind is made: a name and an argument."""
    kind = type(value)
    if kind is torch.Generator and value.device.type == "cpu":
        return "torch", None
    if kind is np.random.Generator:
        return "numpy", type(value.bit_generator).__name__
    names = {maker: name for name, maker in _EMPTY.items()}
    if kind is collections.defaultdict:
        factory = names.get(value.default_factory)
        return (names[kind], factory) if factory else None
    return (names[kind], getattr(value, "maxlen", None)) if kind in names else None


def _made(name: str, argument: Any) -> Any:
    if name == "torch":
        return torch.Generator()
    if name == "numpy":
        kinds = {each.__name__: each for each in np.random.BitGenerator.__subclasses__()}
        return np.random.Generator(kinds[argument]())
    if name == "defaultdict":
        return collections.defaultdict(_EMPTY[argument])
    return collections.deque(maxlen=argument) if name == "deque" else _EMPTY[name]()


class _Decoder:
    def __init__(self, state: OwnState, home: torch.device | None) -> None:
        self.path, self.is_whole = "", True
        self._given, self._home = state.given, home
        self._devices = {name: device for device, name in state.sites.items()}
        self._made: list[Any] = []

    def decode(self, entry: Any) -> Any:
        match entry:
            case ["given", path]:
                return self._given[path] if path in self._given else self._unsaved()
            case ["again", number]:
                return self._made[number]
            case ["tuple" | "Size" | "bytes" | "frozenset" as name, items]:
                kinds = {"tuple": tuple, "Size": torch.Size, "bytes": bytes, "frozenset": frozenset}
                return kinds[name]([self.decode(each) for each in items])
            case ["device", name]:
                return torch.device(name) if name == "cpu" else self._device(name) or Unsaved(name)
            case ["dtype", name]:
                return getattr(torch, name.removeprefix("torch."))
            case ["scalar", array]:
                return self.decode(array)[()]
            case ["tensor", where, requires_grad, values]:
                device = self._device(where) if where else torch.device("cpu")
                if values is None or device is None:
                    return self._kept(self._unsaved())
                return self._kept(values.to(device, copy=True).requires_grad_(requires_grad))
            case ["array", dtype, shape, data]:
                return self._kept(data.numpy().copy().view(dtype).reshape(shape))
            case ["made", maker, items]:
                holder = holders.holder_of_data(self._kept(_made(*maker)))
                assert holder
                return self._filled(holder, items)
            case [name]:
                return ABSENT if name == "absent" else self._unsaved()
        return entry

    def _filled(self, holder: Holder, items: list[Any]) -> Any:
        for key, value in [(self.decode(key), self.decode(value)) for key, value in items]:
            if not isinstance(key, Unsaved):
                holder.write(key, value)
        return holder.owner

    def _device(self, site: str) -> torch.device | None:
        return self._home or self._devices.get(site)

    def _kept(self, value: Any) -> Any:
        self._made.append(value)
        return value

    def _unsaved(self) -> Unsaved:
        self.is_whole = False
        return Unsaved(self.path)
