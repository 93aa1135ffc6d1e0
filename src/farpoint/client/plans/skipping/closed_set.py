"""The code, functions and names with which a call's Python may be skipped. Narrowing is safe."""

import builtins
import collections
import enum
import functools
import itertools
import math
import operator
import sys
import types
from typing import Any

import torch


class Author(enum.Enum):
    USER = enum.auto()
    """Also any package's. Its bytecode is checked, and all that it can load is guarded whole."""
    LISTED = enum.auto()
    """It depends only on its arguments, the `ambient` switches and the globals that it names."""
    HELPER = enum.auto()
    """The rest of PyTorch and the standard library. Only listed code and the client may call it."""
    CLIENT = enum.auto()
    BARRED = enum.auto()
    """It has effects, or reads state that no guard sees, whoever calls it."""


def _words(text: str) -> frozenset[str]:
    return frozenset(text.split())


_LISTED_PACKAGES = ("torch.nn.modules.", "torch.optim.", "farpoint.training.")
_LISTED_MODULES = _words("""
    torch.nn.functional torch.nn._reduction torch.nn.utils.clip_grad torch.functional torch._tensor
    torch.autograd torch.autograd.function torch.autograd.grad_mode torch.amp.autocast_mode
    torch.utils._contextlib torch._compile torch._VF torch.optim farpoint.errors abc enum
""")
_LISTED_FUNCTIONS = {
    "torch": _words("is_tensor _assert _check"),
    "torch._library.simple_registry": _words("find_torch_dispatch_rule"),
    "torch._jit_internal": _words("is_scripting boolean_dispatch.<locals>.fn"),
    "torch.nn.parameter": _words("_ParameterMeta.__instancecheck__ _BufferMeta.__instancecheck__"),
    "torch.nn.utils.convert_parameters": _words("parameters_to_vector"),
    "torch.optim.lr_scheduler": _words(
        "LRScheduler.__init__.<locals>.patch_track_step_called.<locals>.wrap_step.<locals>.wrapper"
    ),
    "torch.optim.swa_utils": _words(""),
    "contextlib": _words("""
        nullcontext.__init__ nullcontext.__enter__ nullcontext.__exit__
        contextmanager.<locals>.helper
        _GeneratorContextManagerBase.__init__ _GeneratorContextManager.__enter__
        _GeneratorContextManager.__exit__
    """),
    "typing": _words("cast"),
}
"""By module. No other function of these modules is listed."""
_LISTED_CLASSES = _words("contextlib collections.abc typing torch.nn.parameter")
_BARRED_MODULES = _words("warnings _py_warnings random torch.jit._script torch._tensor_str")
_BARRED_FUNCTIONS = _words("""
    Logger._log Logger.isEnabledFor _TorchDynamoContext.__call__.<locals>.compile_wrapper
    _TorchDynamoContext.__call__.<locals>._fn Optimizer.__repr__ Optimizer.__getstate__
    Optimizer.__setstate__ Optimizer.state_dict Optimizer.load_state_dict Optimizer.add_param_group
""")
_HELPER_PACKAGES = sys.stdlib_module_names | {"torch", "typing_extensions"}
_CLIENT_ENTRIES = (
    *("farpoint.client.pointer", "farpoint.client.pytorch", "farpoint.client.engine"),
    *("farpoint.client.dispatch.", "farpoint.client.device.", "farpoint.client.plans.skipping."),
)
_CLIENT_FUNCTIONS = _words(
    "Plan.__call__ Plan.__get__ Plan.__getattr__ consult section Site.device __getattr__"
)


def author_of(module: object, qualified_name: str) -> Author:
    name = module if type(module) is str else ""
    if name in _BARRED_MODULES or qualified_name in _BARRED_FUNCTIONS:
        return Author.BARRED
    if name in _LISTED_FUNCTIONS:
        return Author.LISTED if qualified_name in _LISTED_FUNCTIONS[name] else Author.HELPER
    if name in _LISTED_MODULES or name.startswith(_LISTED_PACKAGES):
        return Author.LISTED
    package = name.partition(".")[0]
    if package == "farpoint" and name != "farpoint.reference":
        return Author.CLIENT
    return Author.HELPER if package in _HELPER_PACKAGES else Author.USER


def author_of_class(kind: type) -> Author:
    module = type.__dict__["__module__"].__get__(kind)
    return Author.LISTED if module in _LISTED_CLASSES else author_of(module, "")


def is_client_entry(module: str, qualified_name: str) -> bool:
    """Whether all that this function of the client does is in the instructions that it issues."""
    return module.startswith(_CLIENT_ENTRIES) or qualified_name in _CLIENT_FUNCTIONS


BARRED_OPCODES = _words("""
    IMPORT_NAME LOAD_BUILD_CLASS LOAD_NAME STORE_NAME DELETE_NAME LOAD_LOCALS STORE_GLOBAL
    DELETE_GLOBAL LOAD_FROM_DICT_OR_GLOBALS MATCH_CLASS PRINT_EXPR
""")

_SEEING_PAST_THE_ELEMENTS = _words("""
    as_strided as_strided_ as_strided_copy as_strided_scatter storage_offset set_ is_set_to resize
    resize_ resize_as resize_as_ resize_as_sparse_ storage untyped_storage storage_type data_ptr
    const_data_ptr is_shared is_pinned pin_memory share_memory_ numpy from_numpy from_file
    frombuffer
""")
_BARRED_ATTRIBUTES = (
    _SEEING_PAST_THE_ELEMENTS
    | {name for name in dir(torch.Tensor) if name.startswith("_")}
    | _words("""
        _location grad_fn grad_dtype retain_grad retains_grad output_nr next_functions metadata
        format format_map mro gi_frame gi_code cr_frame ag_frame tb_frame tofile dump ctypes
    """)
)
OPTIMIZER_ATTRIBUTES = _words("param_groups state _init_group")
"""They lead to the settings and counts that may change from one replay to the next."""
UNSEEN_COPIES = _words("tensor as_tensor asarray new_tensor new")
"""They read a tensor without asking its `__torch_function__`."""


def is_barred_attribute(name: str) -> bool:
    return name in _BARRED_ATTRIBUTES or (name.startswith("__") and name != "__init__")


_PURE_BUILTINS = _words("""
    abs all any bool callable complex dict divmod enumerate filter float frozenset int
    isinstance issubclass iter len list map max min next pow range repr reversed round set slice
    sorted str sum super tuple zip
""")
_PURE_ITERTOOLS = _words("accumulate chain combinations islice pairwise product repeat zip_longest")
_C: Any = torch._C
_TORCH_NAMESPACES = _C._VariableFunctions, _C._nn, _C._fft, _C._linalg, _C._special


@functools.cache
def _pure() -> dict[int, object]:
    operations = [
        getattr(space, name)
        for space in _TORCH_NAMESPACES
        for name in dir(space)
        if name not in _SEEING_PAST_THE_ELEMENTS
        and (name.startswith("_foreach_") or not name.startswith(("_", "sparse_")))
    ]
    operators = [each for name, each in vars(operator).items() if not name.startswith(("is_", "_"))]
    values = [
        *operations,
        *[getattr(builtins, name) for name in _PURE_BUILTINS],
        *[getattr(itertools, name) for name in _PURE_ITERTOOLS],
        *[each for each in vars(builtins).values() if _is_exception(each)],
        *filter(is_built_in, [*vars(math).values(), *operators]),
        *(torch.Size, torch.device, torch.finfo, torch.iinfo, torch.is_grad_enabled),
        *(torch.get_default_dtype, torch.is_autocast_enabled, torch.is_inference_mode_enabled),
        *(collections.OrderedDict, collections.defaultdict, collections.deque),
        *(functools.partial, functools.reduce, types.SimpleNamespace, vars(tuple)["__new__"]),
    ]
    return {id(each): each for each in values}


def is_pure(value: object) -> bool:
    """For a compiled function or class."""
    return id(value) in _pure()


def is_foreign_method(value: Any) -> bool:
    """As `log.append` is, which someone may have put in the place of one of PyTorch's functions."""
    owner = value.__self__ if is_built_in(value) else None
    is_instance = owner is not None and not isinstance(owner, type | types.ModuleType)
    return is_instance and not type(owner).__name__.startswith(("PyCapsule", "pybind11"))


def is_built_in(value: object) -> bool:
    return type(value) is types.BuiltinFunctionType


def _is_exception(value: object) -> bool:
    return isinstance(value, type) and issubclass(value, BaseException)
