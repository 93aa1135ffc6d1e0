"""The calls that read clocks, files and the like. No guard can tell what they would give next."""

import decimal
import functools
import io
import os
import types
from collections.abc import Callable, Hashable
from pathlib import PurePath
from typing import Any

import numpy as np
import torch

from farpoint.client.plans import source

CURE = "Do that before the call, and pass the value"
ENVIRONMENT = frozenset({"environ", "environb", "getenv", "getenvb", "expandvars"})

_CLOCK, _FILE = "a clock", "files"
_OF_PATHS = "exists lexists isfile isdir getsize getmtime getctime"
_READERS = {
    module: (what, frozenset(names.split()))
    for modules, what, names in [
        ("time", _CLOCK, "time monotonic perf_counter process_time thread_time clock_gettime"),
        ("datetime _datetime", _CLOCK, "now utcnow today"),
        ("pandas", _CLOCK, "now utcnow today"),
        ("timeit", _CLOCK, "default_timer"),
        ("os posix", _FILE, f"stat lstat listdir scandir walk access read {_OF_PATHS}"),
        ("posixpath genericpath", _FILE, _OF_PATHS),
        ("pathlib", _FILE, "exists is_file is_dir stat read_text read_bytes iterdir glob rglob"),
        ("glob", _FILE, "glob iglob"),
        ("io _io", _FILE, "read readline readlines readinto getvalue"),
        ("numpy", _FILE, "load loadtxt genfromtxt fromfile"),
        ("torch", _FILE, "load"),
        ("builtins", "the terminal", "input"),
        ("socket _socket", "the network", "recv recv_into recvfrom"),
        ("subprocess", "another program's output", "run check_output Popen"),
        ("uuid", "a source of random numbers", "uuid1 uuid4"),
    ]
    for module in modules.split()
}
_OPENERS = frozenset({"io", "_io", "os", "posix", "pathlib"})
"""Their `open` reads files too."""
_SETTINGS: dict[str, Callable[[], Hashable]] = {
    "get_num_threads": torch.get_num_threads,
    "get_num_interop_threads": torch.get_num_interop_threads,
    "initial_seed": torch.initial_seed,
    "geterr": lambda: tuple(np.geterr().values()),
}

_PURE_MODULES = frozenset(
    {"builtins", "types", "typing", "abc", "weakref", "contextvars", "warnings", "opcode", "ast"}
    | {"math", "cmath", "decimal", "random", "statistics", "datetime", "zoneinfo", "torch", "numpy"}
    | {"operator", "itertools", "functools", "collections", "heapq", "bisect", "array", "struct"}
    | {"re", "sre", "string", "unicodedata", "codecs", "json", "pickle", "binascii", "zlib", "stat"}
    | {"hashlib", "blake2", "sha1", "sha2", "sha3", "sha256", "sha512", "md5"}
)
"""Their compiled functions depend only on their arguments, or on state that is guarded."""
_IMPURE_NAMES = frozenset(
    {"now", "utcnow", "today", "input", "breakpoint", "fromfile", "__subclasses__"}
)
_PURE_NAMES = {
    "io": {"write", "writelines", "flush", "isatty"},
    "posix": {"fspath", "_path_normpath", "_path_splitroot_ex", "getpid", "uname"},
    "sys": {"_getframe", "_getframemodulename", "exc_info", "exception", "intern", "getsizeof"},
    "thread": {"get_ident", "allocate_lock", "__enter__", "__exit__", "release"},
    "time": {"sleep"},
}


class Outside:
    """Pairs the modules that a function has in hand with the names that its code uses."""

    def __init__(self) -> None:
        self.names: set[str] = set()
        """Of the library functions that it has in hand."""
        self._modules: set[str] = set()
        self._found: list[str] = []

    def meet(self, value: Any) -> None:
        kind = type(value)
        if kind is types.FunctionType or kind is types.BuiltinFunctionType:
            owner = getattr(value, "__self__", None)
            module = owner.__module__ if isinstance(owner, type) else value.__module__
            package = (module or source.module_of(type(owner))).partition(".")[0]
            self.names.add(value.__name__)
            self._found += _readers_among(package, {value.__name__})
        elif issubclass(kind, types.ModuleType):
            self._modules.add(vars(value).get("__name__", ""))
        elif issubclass(named := value if issubclass(kind, type) else kind, io.IOBase | PurePath):
            self._modules.add("pathlib" if issubclass(named, PurePath) else "io")
        elif source.is_runtime(module := source.module_of(named)) and module != "builtins":
            self._modules.add(module)

    def settings(self, names: set[str]) -> list[Callable[[], Hashable]]:
        """Those of the process that the code may ask for, or compute with."""
        named = [read for name, read in _SETTINGS.items() if name in names or name in self.names]
        return [*named, _decimal_context] if "decimal" in self._modules else [*named]

    def obstacle(self, names: set[str]) -> str | None:
        found = [each for module in self._modules for each in _readers_among(module, names)]
        return min(found + self._found, default=None)


class Reads:
    """Counts this thread's reads from files, by compiled code too, where Linux tells them."""

    def __init__(self) -> None:
        self.count = 0
        self._since: int | None = None

    def resume(self) -> None:
        self._since = _reads_so_far()

    def pause(self) -> None:
        since, self._since = self._since, None
        if since is not None and (now := _reads_so_far()) is not None:
            self.count += max(now - since - 1, 0)  # less the read of the count itself


def _reads_so_far() -> int | None:
    try:
        descriptor = os.open("/proc/thread-self/io", os.O_RDONLY)
        try:
            return int(os.read(descriptor, 256).partition(b"syscr:")[2].split()[0])
        finally:
            os.close(descriptor)
    except (OSError, IndexError):
        return None


def objection_to(built_in: Any) -> str | None:
    """Why a recording in which this compiled function ran cannot be replayed."""
    owner = built_in.__self__
    kind: Any = type(owner)
    own: Any = owner if issubclass(kind, type) else kind
    return _objection(built_in.__module__, own, kind, built_in.__name__)


@functools.lru_cache(maxsize=4096)
def _objection(module: str | None, kind: type, kind_of_owner: type, name: str) -> str | None:
    if not module:
        bases = (*kind.__mro__, *kind_of_owner.__mro__)
        definers = [base for base in bases if _is_compiled(vars(base).get(name))] or [kind]
        module = source.module_of(definers[0])
        if module == "builtins" and definers[0].__flags__ & source.HEAP_TYPE:
            module = definers[0].__name__  # an extension's class that names no module
    top = module.partition(".")[0].lstrip("_")
    if (top in _PURE_MODULES and name not in _IMPURE_NAMES) or name in _PURE_NAMES.get(top, ()):
        return None
    return f"it calls {module}.{name}, whose answer no guard covers. {CURE}"


def _is_compiled(member: object) -> bool:
    kinds = types.MethodDescriptorType, types.ClassMethodDescriptorType, types.BuiltinFunctionType
    return type(member) in kinds


def _decimal_context() -> Hashable:
    context = decimal.getcontext()
    return context.prec, context.rounding, context.Emin, context.Emax, context.clamp


def _readers_among(module: str, names: set[str]) -> list[str]:
    what, readers = _READERS.get(module, (_FILE, frozenset()))
    if module == "time":
        readers |= {f"{name}_ns" for name in readers} | {"localtime", "gmtime"}
    elif module in _OPENERS:
        readers |= {"open"}
    return [f"it can read {what}, with {name}" for name in readers & names]
