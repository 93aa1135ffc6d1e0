"""PyTorch's own sample databases, as functions of a device."""

import copy
import functools
import itertools
import random
import warnings
from dataclasses import dataclass

import torch
from torch.utils._pytree import tree_leaves, tree_map, tree_map_only

from farpoint.site.kernels.internals import zeroed_allocations
from tests.coverage.comparison import Mover, gradients

UNINITIALISED = (
    "empty",
    "empty_like",
    "empty_permuted",
    "empty_strided",
    "new_empty",
    "new_empty_strided",
    "resize_",
    "resize_as_",
)
"""Their values are whatever the memory held."""
STAYS_ON_THE_CPU = {"tensor_split": (1,)}
"""Arguments that PyTorch wants on the CPU whatever the device."""


@dataclass(frozen=True)
class Subject:
    kind: str
    name: str
    cases: object
    """Takes the most samples and the dtypes, and yields (description, function of a device)."""

    @property
    def has_values(self):
        return self.name not in UNINITIALISED


def _some(samples, count):
    with warnings.catch_warnings(action="ignore"):
        samples = list(itertools.islice(samples, 400))
    return random.Random(0).sample(list(enumerate(samples)), min(count, len(samples)))


def _is_dense(values):
    tensors = [leaf for leaf in tree_leaves(values) if isinstance(leaf, torch.Tensor)]
    return all(tensor.layout == torch.strided for tensor in tensors)


def _run_operator(info, sample, style, device):
    given = (sample.input, *sample.args)
    args, kwargs = Mover(device)((given, sample.kwargs))
    kept = STAYS_ON_THE_CPU.get(info.name, ())
    args = [given[at] if at in kept else value for at, value in enumerate(args)]
    if info.is_factory_function:
        kwargs["device"] = device
    if style == "in place":
        with torch.no_grad():
            return info.inplace_variant(*args, **kwargs), args[0]
    if style == "inference":
        with torch.inference_mode():
            return tree_map_only(torch.Tensor, torch.Tensor.detach, info(*args, **kwargs))
    if style == "out":
        with torch.no_grad():
            outputs = info(*args, **kwargs)
            empties = [leaf.new_empty(0) for leaf in tree_leaves(outputs)]
            out = empties[0] if isinstance(outputs, torch.Tensor) else tuple(empties)
            return info(*args, **kwargs, out=out)
    with torch.autocast(device.type, enabled=style == "autocast"):
        outputs = info(*args, **kwargs)
    first = gradients(outputs, (args, kwargs), create_graph=style == "twice")
    return outputs, first, gradients(first, (args, kwargs))


def _with_zeroed_memory(run, device):
    """PyTorch hands LAPACK's `gelsy` uninitialised pivots, so it repeats only from zeroed ones."""
    with zeroed_allocations:
        return run(device)


def _has_channels(value):
    return isinstance(value, torch.Tensor) and value.dim() in (4, 5)


def _channels_last(value):
    if not _has_channels(value):
        return value
    memory_format = torch.channels_last if value.dim() == 4 else torch.channels_last_3d
    moved = value.detach().to(memory_format=memory_format)
    return moved.requires_grad_(value.requires_grad)


def _styles(info, sample, turn):
    """Every sample runs plainly, and in one or two other ways by turns."""
    styles = {"plain": sample}
    if turn % 3 == 0:
        styles["autocast" if turn % 2 else "inference"] = sample
    if turn % 3 == 1:
        styles["strided"] = sample.noncontiguous()
    if turn % 3 == 2 and info.inplace_variant and not sample.broadcasts_input:
        styles["in place"] = sample
    if turn % 2 == 0 and any(map(_has_channels, tree_leaves((sample.input, sample.args)))):
        styles["channels last"] = sample.transform(_channels_last)
    if turn % 4 == 1 and info.supports_gradgrad:
        styles["twice"] = sample
    if turn % 4 == 3 and info.supports_out:
        styles["out"] = sample
    return styles


def _operator_cases(info, samples_max, dtypes):
    supported = info.supported_dtypes("cpu")
    for dtype in [each for each in dtypes if each in supported] or sorted(supported, key=str)[:1]:
        learns = info.supports_autograd and dtype in info.supported_backward_dtypes("cpu")
        torch.manual_seed(0)
        samples = info.sample_inputs("cpu", dtype, learns and dtype.is_signed, set_seed=False)
        for turn, (number, sample) in enumerate(_some(samples, samples_max)):
            if not _is_dense((sample.input, sample.args, sample.kwargs)):
                continue
            for style, styled in _styles(info, sample, turn).items():
                run = functools.partial(_run_operator, info, styled, style)
                if sample.kwargs.get("driver") == "gelsy":
                    run = functools.partial(_with_zeroed_memory, run)
                yield f"{style} {dtype} #{number}", run


def _run_module(module, given, learns, arrange, device):
    module = copy.deepcopy(module).to(device)
    args, kwargs = Mover(device)(tree_map(arrange, (given.args, given.kwargs)))
    with torch.set_grad_enabled(learns):
        outputs = module(*args, **kwargs)
    found = gradients(outputs, (args, kwargs, list(module.parameters())))
    return outputs, found, list(module.buffers())


def _module_cases(info, samples_max, dtypes):
    floats = [dtype for dtype in dtypes if dtype in (torch.float32, torch.float64)]
    for dtype, (training, learns) in itertools.product(floats, ((1, 1), (0, 1), (0, 0))):
        torch.manual_seed(0)
        samples = info.module_inputs_func(
            info, device="cpu", dtype=dtype, requires_grad=bool(learns), training=bool(training)
        )
        for number, sample in _some(samples, samples_max):
            made = sample.constructor_input
            module = info.module_cls(*made.args, **made.kwargs).to(dtype).train(bool(training))
            run = functools.partial(_run_module, module, sample.forward_input, bool(learns))
            description = f"{dtype} training={training} gradients={learns} #{number}"
            yield description, functools.partial(run, lambda value: value)
            if any(map(_has_channels, sample.forward_input.args)):
                yield f"channels last {description}", functools.partial(run, _channels_last)


def _run_optimizer(info, options, device):
    weights = [torch.nn.Parameter(torch.randn(shape).to(device)) for shape in ((5, 7), (3, 5))]
    inputs = torch.randn(7, 4).to(device)
    optimizer = info.optim_cls(weights, **copy.deepcopy(options))

    def closure():
        optimizer.zero_grad()
        loss = (weights[1] @ (weights[0] @ inputs).tanh()).square().mean()
        loss.backward()
        return loss

    for _ in range(4):
        optimizer.step(closure)
    return weights, optimizer.state_dict()["state"]


def _optimizer_cases(info, samples_max, dtypes):
    styles = [{}, *({style: True} for style in info.supported_impls if style != "differentiable")]
    for (number, sample), style in itertools.product(
        _some(info.optim_inputs_func(device="cpu"), samples_max), styles
    ):
        yield f"{style} #{number}", functools.partial(_run_optimizer, info, sample.kwargs | style)


@functools.cache
def subjects():
    from torch.testing._internal.common_methods_invocations import op_db
    from torch.testing._internal.common_modules import module_db
    from torch.testing._internal.common_optimizers import optim_db

    operators = [info for info in op_db if info.supported_dtypes("cpu")]
    optimizers = [info for info in optim_db if not info.only_supports_sparse_grads]
    return [
        Subject(kind, getattr(info, "full_name", info.name), functools.partial(cases, info))
        for kind, infos, cases in (
            ("operator", operators, _operator_cases),
            ("module", module_db, _module_cases),
            ("optimizer", optimizers, _optimizer_cases),
        )
        for info in infos
    ]
