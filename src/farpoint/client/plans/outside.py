"""The calls that read clocks, files and the like. No guard can tell what they would give next."""

import io
import types
from pathlib import PurePath
from typing import Any

from farpoint.client.plans import source

ENVIRONMENT = frozenset({"environ", "environb", "getenv", "getenvb", "expandvars"})

_CLOCK, _FILE = "a clock", "files"
_OF_PATHS = "exists lexists isfile isdir getsize getmtime getctime"
_READERS = {
    module: (what, frozenset(names.split()))
    for modules, what, names in [
        ("time", _CLOCK, "time monotonic perf_counter process_time thread_time clock_gettime"),
        ("datetime _datetime", _CLOCK, "now utcnow today"),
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

    def obstacle(self, names: set[str]) -> str | None:
        found = [each for module in self._modules for each in _readers_among(module, names)]
        return min(found + self._found, default=None)


def _readers_among(module: str, names: set[str]) -> list[str]:
    what, readers = _READERS.get(module, (_FILE, frozenset()))
    if module == "time":
        readers |= {f"{name}_ns" for name in readers} | {"localtime", "gmtime"}
    elif module in _OPENERS:
        readers |= {"open"}
    return [f"it can read {what}, with {name}" for name in readers & names]
