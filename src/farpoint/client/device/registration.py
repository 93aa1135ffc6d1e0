"""Makes a device type known to PyTorch, and refuses what such a device cannot do."""

import functools
import importlib
import sys
import types
from typing import Any

import torch
from torch.utils import backend_registration

from farpoint import errors, native
from farpoint.client import engine, patching, pytorch
from farpoint.client.device import formulas

_C: Any = torch._C
_CACHED_FUNCTION = type(functools.cache(print))


def register_backend(name: str, module: object) -> None:
    """Make `name` a device type."""
    native.load(native.DEVICE_GUARD)  # First, since a registration cannot be taken back.
    _keep_the_default_accelerator()
    _start_autograd_without_threads()
    methods = {"type_": lambda self: _C._autograd.DeviceType.PrivateUse1}
    guard = type("Guard", (_C._acc.DeviceGuard,), methods)()
    backend_registration._setup_privateuseone_for_python_backend(name, module, None, guard)
    engine.answer_natively(pytorch.DEVICE_NUMBER)
    autograd: Any = torch.autograd
    autograd._engine_run_backward = engine.on_the_calling_thread(autograd._engine_run_backward)
    formulas.use_those_of_the_cpu(name)
    _refuse_storages(name)
    _refuse_script_files(name)


def hide_from_the_compiler(package: str) -> None:
    """`torch.compile` then runs the package's functions, and all that they call, as they are."""
    frames = _C._dynamo.eval_frame
    skipping = frames._FrameExecStrategy(frames._FrameAction.SKIP, frames._FrameAction.SKIP)
    modules = [each for name, each in sys.modules.copy().items() if name.startswith(package)]
    pending = [value for each in modules if each for value in vars(each).values()]
    while pending:
        value = pending.pop()
        if type(value) is types.CodeType:
            frames.set_code_exec_strategy(value, skipping)
            pending += value.co_consts
        elif type(value) in (staticmethod, _CACHED_FUNCTION):
            pending.append(value.__wrapped__)
        elif type(value) is types.FunctionType:
            is_own = str(value.__globals__.get("__name__")).startswith(package)
            pending.append(value.__code__ if is_own else vars(value).get("__wrapped__"))
        elif isinstance(value, type) and value.__module__.startswith(package):
            pending += [each for each in vars(value).values() if not isinstance(each, type)]


def import_what_dispatch_needs() -> None:
    """The first operation would, for half a second and under a lock that a second one waits for.

    A signal's handler that used a pointer then would hang, and one that raised could break SymPy.
    """
    if torch.distributed.is_available():
        importlib.import_module("torch.distributed.tensor")


def _start_autograd_without_threads() -> None:
    """The first backward pass starts one for each device, after which no forked child has any."""
    with (
        pytorch.plain_dispatch(),
        pytorch.no_function_modes(),
        pytorch.inference_mode(False),
        torch.enable_grad(),
    ):
        torch.ones((), device="cpu", requires_grad=True).backward()


def _refuse_script_files(name: str) -> None:
    """`torch.jit.load` would make empty tensors, and leave their values behind."""

    def validate(original: Any, map_location: Any = None) -> Any:
        device = original(map_location)
        if device is not None and device.type == name:
            raise errors.OperationFailed(
                "a TorchScript file cannot be loaded at a site: load it on the CPU, and move it"
            )
        return device

    module = importlib.import_module("torch.jit._serialization")
    patching.redefine(module.validate_map_location, validate)


def _refuse_storages(name: str) -> None:
    """PyTorch would call the device's allocator, which is null."""
    create = torch.UntypedStorage.__new__

    def create_elsewhere(kind: Any, *args: Any, **options: Any) -> Any:
        if str(options.get("device")).partition(":")[0] == name:
            raise errors.OperationFailed(
                "a site's storages have no memory in this process: make a tensor, and move that"
            )
        return create(kind, *args, **options)

    torch.UntypedStorage.__new__ = staticmethod(create_elsewhere)  # type: ignore[assignment]


def _keep_the_default_accelerator() -> None:
    """`get_device_module` and `init_process_group` would look for the new backend, and fail."""
    accelerator, find = _C._get_accelerator(), torch.get_device_module
    default = find()

    @functools.wraps(find)
    def find_module(device: torch.device | str | None = None) -> Any:
        # Its cache would keep a site's device for good, and so the site's session open.
        device = device.type if isinstance(device, torch.device) else device
        return default if device is None else find(device)

    vars(torch)["get_device_module"] = find_module
    _C._get_accelerator = lambda *args, **kwargs: accelerator
