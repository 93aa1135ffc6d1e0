"""The private and experimental PyTorch names that the client relies on."""

import contextlib
import functools
import importlib
import logging
import threading
import warnings
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

import torch
from torch.utils import _pytree

from farpoint import errors
from farpoint.wire.layout import Layout
from farpoint.wire.tensors import DTYPES

T = TypeVar("T", bound=torch.Tensor)
Form = tuple[Layout, tuple[int, ...], tuple[int, ...], torch.dtype]

NO_TORCH_FUNCTION: Any = torch._C._disabled_torch_function_impl
TENSOR_DATA: Any = vars(torch._C.TensorBase)["data"]
DEVICE_KEY = "PrivateUse1"
AUTOGRAD_KEY = "AutogradPrivateUse1"
AUTOCAST_KEY = "AutocastPrivateUse1"
TRACER_KEY = "Tracer"
VMAP_KEY = "FuncTorchVmapMode"
TRANSFORMS_KEY = "FuncTorchDynamicLayerFrontMode"

LinAlgError: Any = vars(torch.linalg)["LinAlgError"]
STRIDED = torch.strided
TENSOR_GRAD: Any = vars(torch._C.TensorBase)["grad"]
TENSOR_HOOKS = ("_backward_hooks", "_post_accumulate_grad_hooks")

map_only: Any = _pytree.tree_map_only
make_wrapper: Any = torch.Tensor._make_wrapper_subclass
increment_versions: Callable[[Any], None] = torch._C._increment_version
is_tracing: Callable[[], bool] = torch._C._is_tracing
clear_cpu_casts: Callable[[], None] = torch._C.clear_autocast_cache
count_dispatch_modes: Callable[[], int] = torch._C._len_torch_dispatch_stack
no_dispatch_modes: Any = torch._C._DisableTorchDispatch
no_function_modes: Any = torch._C.DisableTorchFunction
no_function_overrides: Any = torch._C.DisableTorchFunctionSubclass
inference_mode: Any = torch._C._InferenceMode
"""Like every guard here it is entered and left in C. Ctrl-C can leave one in Python open, and when
that is finalized the thread gets the state that it had inside an operation, with autograd off."""

_rules: Any = importlib.import_module("torch._library.simple_registry")
_find_dispatch_rule: Any = _rules.find_torch_dispatch_rule

_C: Any = torch._C
_CATCHER_KEY = "DeferredInit"
"""A dispatch key above autograd that PyTorch itself leaves unused."""
_COMPOSITE_KEY = "CompositeImplicitAutograd"


def _keys(*names: str) -> Any:
    sets = [_C.DispatchKeySet(_C._dispatch_key_parse(name)) for name in names]
    return functools.reduce(lambda one, other: one | other, sets)


_COMPOSITE = _C._dispatch_key_parse(_COMPOSITE_KEY)
_CATCHING = _keys(_CATCHER_KEY)
_AUTOCASTS = _keys("AutocastCPU", AUTOCAST_KEY)
_ALWAYS_INCLUDED = _keys("BackendSelect", "ADInplaceOrView")
_VIEW_TRACKING = _keys("ADInplaceOrView")
_SIGNS = _keys("Conjugate", "Negative")
_ENTRY = _keys("PythonTLSSnapshot")
_REFERENCES_IN_A_HANDLER = 4
"""Those of its caller, its Python object, and the stacks on which PyTorch passes it."""

is_known_zero: Callable[[torch.Tensor], bool] = vars(_C.TensorBase)["_is_zerotensor"]
DEVICE_NUMBER = int(_C._autograd.DeviceType.PrivateUse1)
POINTER_KEY_BITS = _keys(DEVICE_KEY).raw_repr(), _keys("Python", "PythonTLSSnapshot").raw_repr()


def form_of(layout: Layout) -> Form | None:
    """What `make_wrapper` needs, for a layout without sign bits."""
    if layout.conjugated or layout.negated:
        return None
    return layout, layout.shape, layout.stride, DTYPES[layout.dtype]


def wrapper(kind: type[T], layout: Layout, offset_bytes: int, device: torch.device) -> T:
    """A tensor with a shape and a device, and no data."""
    # PyTorch reads None faster than 0.
    offset = offset_bytes // layout.item_bytes if offset_bytes else None
    dtype = DTYPES[layout.dtype]
    tensor: T = make_wrapper(
        kind, layout.shape, layout.stride, offset, None, dtype, torch.strided, device
    )
    if layout.conjugated or layout.negated:
        set_signs(tensor, layout)
    return tensor


def zero_wrapper(kind: type[T], layout: Layout, offset_bytes: int, device: torch.device) -> T:
    """One that PyTorch knows to be zero. It skips sums and products with it, even with infinity."""
    tensor: T = make_wrapper(
        *(kind, layout.shape, layout.stride, offset_bytes // layout.item_bytes),
        dtype=DTYPES[layout.dtype],
        device=device,
        _extra_dispatch_keys=_keys("ZeroTensor"),
    )
    set_signs(tensor, layout)
    return tensor


def subclassed(kind: type[T], tensor: torch.Tensor) -> T:
    """It gives neither a view, which compiled code would detach, nor a wrapper of `torch.func`."""
    with _C._DisableFuncTorch():
        return torch.Tensor._make_subclass(kind, tensor)


def key_bits_of(tensor: torch.Tensor) -> int:
    return int(_C._dispatch_keys(tensor).raw_repr())


def outline_of(tensor: torch.Tensor) -> tuple[object, ...]:
    """All that PyTorch knows of a wrapper."""
    with no_function_modes():
        storage = torch.Tensor.untyped_storage(tensor)
        geometry = tensor.shape, tensor.stride(), tensor.storage_offset(), tensor.is_contiguous()
        kind = type(tensor), tensor.dtype, tensor.device, key_bits_of(tensor)
        return geometry, kind, storage.device, storage.nbytes(), storage.resizable()


def set_signs(tensor: torch.Tensor, layout: Layout) -> None:
    _C._set_conj(tensor, layout.conjugated)
    _C._set_neg(tensor, layout.negated)


def restride(tensor: torch.Tensor, layout: Layout, offset_bytes: int) -> None:
    """Change a wrapper's shape in place."""
    with inference_mode(tensor.is_inference()):
        model = wrapper(type(tensor), layout, offset_bytes, tensor.device)
    set_signs(tensor, layout)
    with _C._DisableTorchDispatch():
        TENSOR_DATA.__set__(tensor, model)


def suggested_format(tensor: torch.Tensor) -> torch.memory_format:
    if not looks_channels_last(tensor):
        return torch.contiguous_format
    return torch.channels_last if tensor.dim() == 4 else torch.channels_last_3d


def looks_channels_last(tensor: torch.Tensor) -> bool:
    """As the CPU's kernels judge it."""
    if tensor.dim() not in (4, 5):
        return False
    outline = torch.empty_strided(tensor.shape, tensor.stride(), device="meta")
    return outline.to(outline.dtype, memory_format=torch.contiguous_format) is not outline


def onednn_convolution_format(arguments: dict[str, Any]) -> torch.memory_format | None:
    """That of a convolution's results, forward or backward, if oneDNN would run it."""
    names = "stride", "padding", "dilation", "transposed", "output_padding", "groups"
    images, weight, options = arguments["input"], arguments["weight"], map(arguments.get, names)
    backend = _C._select_conv_backend(
        images, weight, arguments.get("bias"), *options, arguments.get("bias_sizes")
    )
    # The next after it is the transposed one, which has no name in Python.
    if int(backend) - int(_C._ConvBackend.Mkldnn) not in (0, 1):
        return None
    if images.dim() == 3:
        images, weight = images.contiguous().unsqueeze(2), weight.unsqueeze(2)
    form: torch.memory_format = _C._conv_determine_backend_memory_format(images, weight, backend)
    return form


def is_view(tensor: torch.Tensor) -> bool:
    """As autograd tracks it."""
    return tensor._base is not None


def count_writes(tensor: torch.Tensor) -> int:
    return 0 if tensor.is_inference() else int(tensor._version)


def is_held_only_by_its_caller(operand: torch.Tensor) -> bool:
    """In a handler. A view's base holds its memory too."""
    return not is_view(operand) and _C.TensorBase._use_count(operand) <= _REFERENCES_IN_A_HANDLER


def may_have_views(base: torch.Tensor) -> bool:
    """Outside a handler. Its Python object holds it once, and each view twice."""
    return bool(_C.TensorBase._use_count(base) > 2)


def leaf_copied_to(tensor: torch.Tensor) -> torch.Tensor | None:
    """The leaf of which `to` made this copy, if it did."""
    node = tensor.grad_fn
    is_copy = node is not None and node.name() == "ToCopyBackward0"
    return getattr(node.next_functions[0][0], "variable", None) if node and is_copy else None


def stop_replaying_view(view: torch.Tensor) -> None:
    """Make autograd refuse a later write to this view, or to its base, that it must follow."""
    _C._autograd._set_creation_meta(view, _C._autograd.CreationMeta.NO_GRAD_MODE)


def swap_contents(old: torch.Tensor, new: torch.Tensor) -> None:
    """Exchange all but the Python attributes. `old` keeps its hooks and its `grad_dtype`."""
    if node := _accumulator_in_use(old):
        node.register_prehook(_refuse_backward)
    try:
        _C._swap_tensor_impl(old, new)
    except RuntimeError as error:
        raise errors.OperationFailed(
            "a parameter cannot move while PyTorch is watching it: move the module before you "
            "profile, trace or compile it"
        ) from error
    for name in TENSOR_HOOKS:
        if (hooks := getattr(old, name)) is not None:
            setattr(old, name, hooks)
    if (grad_dtype := getattr(new, "grad_dtype", new.dtype)) is not new.dtype:
        old.grad_dtype = grad_dtype


def has_accumulator_hooks(leaf: torch.Tensor) -> bool:
    """A node lists its hooks only through the handle of one more."""
    if node := _accumulator_in_use(leaf):
        for register in (node.register_hook, node.register_prehook):
            with register(_refuse_backward) as handle:
                if len(handle.hooks_dict_ref()) > 1:
                    return True
    return False


def _accumulator_in_use(leaf: torch.Tensor) -> Any:
    if leaf.requires_grad and not leaf.is_inference() and _C.TensorBase._use_count(leaf) > 1:
        with inference_mode(False):
            return torch.autograd.graph.get_gradient_edge(leaf).node
    return None


def _refuse_backward(gradients: Any) -> None:
    raise errors.OperationFailed("a module was moved between its forward and its backward pass")


def tensor_tables(module: torch.nn.Module) -> tuple[dict[str, Any], dict[str, Any]]:
    """A module's own parameters and buffers, by name."""
    return module._parameters, module._buffers


def wrap_module_conversions(convert: Callable[..., Any]) -> None:
    """`to`, `cpu`, `type` and the rest then call `convert`, with the method that they share."""
    kind: Any = torch.nn.Module
    original = kind._apply

    @functools.wraps(original)
    def apply(module: torch.nn.Module, fn: Any, recurse: bool = True) -> Any:
        return convert(original, module, fn, recurse)

    kind._apply = apply


def overload_named(name: str) -> Any:
    packet, _, overload = name.partition(".")
    return getattr(getattr(torch.ops.aten, packet), overload or "default")


def schema_of(overload: Any) -> Any:
    return overload._schema


def overloads_cast_on_the_cpu() -> list[Any]:
    names = _C._dispatch_get_registrations_for_dispatch_key("AutocastCPU")
    return [overload_named(name[6:]) for name in names if name.startswith("aten::")]


def is_composite(overload: Any) -> bool:
    """Whether on the CPU it is nothing but calls of other operations."""
    return has_kernel(overload, _COMPOSITE_KEY) and not has_kernel(overload, "CPU")


def run_composite(overload: Any, *args: Any, **kwargs: Any) -> Any:
    """The C++ body. `decompose` would prefer one in Python, which can differ in its bits."""
    return overload._op_dk(_COMPOSITE, *args, **kwargs)


def run_with_own_derivative(overload: Any, *args: Any, **kwargs: Any) -> Any:
    """Run a call past a kernel that was registered for it under `AUTOGRAD_KEY`."""
    return overload._op_dk(_C.DispatchKey.Autograd, *args, **kwargs)


def run_as_called(overload: Any, body: Any, /, *args: Any, **kwargs: Any) -> Any:
    """For a body that runs inside a handler: cast, and track views and signs, as its caller did."""
    included, excluded = _C._dispatch_tls_local_include_set(), _C._dispatch_tls_local_exclude_set()
    excluded = excluded - _AUTOCASTS - _ENTRY
    if torch.is_inference_mode_enabled():
        excluded -= _SIGNS
        if not has_kernel(overload, "ADInplaceOrView"):
            excluded -= _VIEW_TRACKING
    with _new_entries():
        uncast = _C._dispatch_tls_local_exclude_set() & _AUTOCASTS
        with _C._ForceDispatchKeyGuard(included, excluded | uncast):
            return body(*args, **kwargs)


def has_kernel(overload: Any, key: str) -> bool:
    return bool(_C._dispatch_has_kernel_for_dispatch_key(overload.name(), key))


def _custom_definition(overload: Any) -> Any:
    return importlib.import_module("torch._library.custom_ops")._maybe_get_opdef(overload)


def python_body(overload: Any) -> Callable[..., Any] | None:
    """What the CPU runs for a `torch.library.custom_op` that has a body for every device."""
    definition = _custom_definition(overload)
    bodies: dict[str | None, Callable[..., Any]] = definition._backend_fns if definition else {}
    if None not in bodies:
        return None
    return bodies.get("cpu" if has_kernel(overload, "CPU") else None)


def count_kernels() -> int:
    """Those that were registered from Python."""
    return len(torch.library._impls)


def cover_custom_autocast_rules(kernel: Callable[..., Any]) -> None:
    """Register `kernel` for each custom operation that has an autocast rule for the CPU alone."""
    for name in _C._dispatch_get_registrations_for_dispatch_key("AutocastCPU"):
        definition = None if name.startswith("aten::") else _custom_definition(name)
        if definition and not has_kernel(overload := definition._opoverload, AUTOCAST_KEY):
            # In the definition's own library, so that it goes if the operation is defined again.
            definition._lib.impl(overload, functools.partial(kernel, overload), AUTOCAST_KEY)


def run_autocast_rule(overload: Any, *args: Any, **kwargs: Any) -> Any:
    """The CPU's."""
    return overload._op_dk(_C.DispatchKey.AutocastCPU, *args, **kwargs)


def input_casts() -> list[Any]:
    """The functions with which `custom_fwd` and autocast rules cast one device type's tensors."""
    names = "torch.amp.autocast_mode", "torch._library.custom_ops"
    return [importlib.import_module(name)._cast for name in names]


def call_by_name(function: Any, overload: Any, arguments: dict[str, Any]) -> Any:
    """Call `function` with arguments that are named as in `overload`'s schema."""
    names = [item.name for item in schema_of(overload).arguments if not item.kwarg_only]
    count = next((at for at, name in enumerate(names) if name not in arguments), len(names))
    rest = {name: value for name, value in arguments.items() if name not in names[:count]}
    return function(*[arguments[name] for name in names[:count]], **rest)


def call_native_meta(overload: Any, tensor: torch.Tensor, arguments: dict[str, Any]) -> Any:
    """A view operation on a meta tensor, past any Python kernel that shadows the CPU's own."""
    for key in ("CompositeExplicitAutograd", _COMPOSITE_KEY):
        if has_kernel(overload, key):
            return overload._op_dk(_C._dispatch_key_parse(key), tensor, **arguments)
    return overload(tensor, **arguments)


def plain_dispatch() -> contextlib.AbstractContextManager[None]:
    """With `no_function_modes`: calls run as at a site, whatever modes this thread is inside."""
    guard: contextlib.AbstractContextManager[None] = _C._ForceDispatchKeyGuard(
        _ALWAYS_INCLUDED, _AUTOCASTS
    )
    return guard


def run_uncast(function: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Autocast is off in the call, and in any body that a handler runs for it."""
    included, excluded = _C._dispatch_tls_local_include_set(), _C._dispatch_tls_local_exclude_set()
    with _new_entries(), _C._ForceDispatchKeyGuard(included, excluded | _AUTOCASTS):
        return function(*args, **kwargs)


def _new_entries() -> contextlib.AbstractContextManager[None]:
    """Inside, the thread has the keys that it entered PyTorch with, and each call enters anew."""
    guard: contextlib.AbstractContextManager[None] = _C._RestorePythonTLSSnapshot()
    try:
        with guard:
            return guard
    except RuntimeError:  # It noted no entry, as under `vmap`.
        return contextlib.nullcontext()


def catching_calls(is_on: bool) -> contextlib.AbstractContextManager[None]:
    """Inside, each call that this thread makes goes to the registered catcher, or does not."""
    included, excluded = _C._dispatch_tls_local_include_set(), _C._dispatch_tls_local_exclude_set()
    included = included | _CATCHING if is_on else included - _CATCHING
    guard: contextlib.AbstractContextManager[None] = _C._ForceDispatchKeyGuard(
        included, excluded - _CATCHING
    )
    return guard


@contextlib.contextmanager
def fake_tensors() -> Iterator[None]:
    """Inside, tensors have no memory, yet kernels know them to be on the CPU."""
    module = importlib.import_module("torch._subclasses.fake_tensor")
    thread = threading.get_ident()

    def is_from_elsewhere(record: logging.LogRecord) -> bool:
        """The mode logs each exception as well as raising it."""
        return record.thread != thread

    module.log.addFilter(is_from_elsewhere)
    try:
        with module.FakeTensorMode(allow_fallback_kernels=False):
            yield
    finally:
        module.log.removeFilter(is_from_elsewhere)


def no_fake_kernel_errors() -> tuple[type[Exception], ...]:
    module = importlib.import_module("torch._subclasses.fake_tensor")
    return (
        NotImplementedError,
        module.UnsupportedOperatorException,
        module.DataDependentOutputException,
        module.DynamicOutputShapeException,
    )


@functools.cache
def _library(namespace: str) -> torch.library.Library:
    """The cache keeps its kernels registered."""
    return torch.library.Library(namespace, "IMPL")


def register_kernel(key: str, overload: Any, kernel: Callable[..., Any]) -> None:
    _library("aten").impl(overload, kernel, key)


def precede_kernel(key: str, overload: Any, kernel: Callable[..., Any]) -> None:
    """For a key that all devices share. PyTorch's own kernel runs whenever `kernel` gives None."""
    former: Any = torch.library.get_kernel(overload, _C._dispatch_key_parse(key))

    def run(keys: Any, *args: Any, **kwargs: Any) -> Any:
        result = kernel(*args, **kwargs)
        return former.call_boxed(keys, *args, **kwargs) if result is None else result

    with warnings.catch_warnings(action="ignore"):  # that a kernel is replaced
        _library("aten").impl(overload, run, key, with_keyset=True)


def register_fallthrough(key: str) -> None:
    _library("_").fallback(torch.library.fallthrough_kernel, key)


def register_catcher(catcher: Callable[..., Any]) -> None:
    _library("_").fallback(catcher, _CATCHER_KEY)


@functools.cache
def register_catcher_for_modes(catcher: Callable[..., Any]) -> None:
    """Under a dispatch mode PyTorch looks a Python kernel up by name, and finds no fallback."""
    for name in _C._dispatch_get_all_op_names():
        if name.startswith("aten::"):
            kernel = functools.partial(_catch_by_name, catcher, name[6:])
            _library("aten").impl(name[6:], kernel, _CATCHER_KEY)


def _catch_by_name(catcher: Callable[..., Any], name: str, /, *args: Any, **kwargs: Any) -> Any:
    return catcher(overload_named(name), *args, **kwargs)


def dispatch_directly(kind: type, handlers: dict[int, Any]) -> None:
    """Let PyTorch find `kind`'s handlers, by the id of an overload, in one Python call, not four.

    PyTorch keeps the first lookup function that it finds. If it has one already, calls go on
    reaching `__torch_dispatch__`.
    """

    def find_handler(overload: Any, asking: type) -> Any:
        if asking is kind:
            return handlers.get(id(overload))
        return _find_dispatch_rule(overload, asking)

    _rules.find_torch_dispatch_rule = find_handler


def report_node_hooks(note: Callable[[dict[int, Any]], None]) -> None:
    """`note` gets a node's table of hooks whenever one is added. C++ calls this method by name."""
    function: Any = torch.autograd.Function
    register = function._register_hook

    def register_and_note(table: dict[int, Any] | None, hook: Callable[..., Any]) -> Any:
        table, handle = register(table, hook)
        note(table)
        return table, handle

    function._register_hook = staticmethod(register_and_note)
