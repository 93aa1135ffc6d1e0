"""Valid calls of the allowed operations, caught below autograd in PyTorch's own test samples."""

import collections
import contextlib
import itertools
import random
import warnings

import numpy as np
import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from farpoint.errors import OperationFailed
from farpoint.wire.operations import allowed_names, lookup
from farpoint.wire.tensors import DTYPES
from tests.operations.calls import Call, snapshot, tensors_in
from tests.operations.rare_calls import run_rare_calls

ELEMENTS_MAX = 50_000
_VIEWS_UNDECLARED = ("_unsafe_view", "unsafe_split", "unsafe_split_with_sizes")


class Harvest(TorchDispatchMode):
    """Keeps a few calls of each operation, which differ in ranks, types and options."""

    def __init__(self, variants_max):
        super().__init__()
        self._variants_max = variants_max
        self._variants = collections.defaultdict(dict)
        self._seen = collections.defaultdict(set)
        self._random = random.Random(0)
        self.source = ""
        self.sources = set()
        self.refused = collections.defaultdict(set)

    def __torch_dispatch__(self, overload, types, args=(), kwargs=None):
        call = self._as_call(overload, args, kwargs or {})
        returned = overload(*args, **(kwargs or {}))
        if call is not None:
            self._keep(call)
        return returned

    def calls(self):
        found = {name: list(variants.values()) for name, variants in self._variants.items()}
        for name in allowed_names():
            if name not in found and (adapted := _adapt_relatives(name, found)):
                found[name] = adapted
        return found

    def _as_call(self, overload, args, kwargs):
        self.sources.add(self.source)
        try:
            operation = lookup(overload.__name__)
        except OperationFailed:
            if not _stays_on_client(overload):
                self.refused[self.source].add(overload.__name__)
            return None
        names = [parameter.name for parameter in operation.parameters]
        call = Call(operation.name, dict(zip(names, args, strict=False)) | kwargs).map_tensors(
            lambda tensor: tensor
        )
        tensors = tensors_in(call.arguments)
        if call.arguments.get("generator") is not None or not all(
            map(_is_small_and_dense, tensors)
        ):
            return None
        if _variant(call) in self._seen[call.name]:
            return None
        return call.map_tensors(snapshot)

    def _keep(self, call):
        """Reservoir sampling, so that late sources count as much as early ones."""
        seen, kept = self._seen[call.name], self._variants[call.name]
        seen.add(_variant(call))
        slot = len(kept) if len(kept) < self._variants_max else self._random.randrange(len(seen))
        if slot < self._variants_max:
            kept[slot] = call


def _is_small_and_dense(tensor):
    return (
        tensor.layout == torch.strided
        and tensor.dtype in DTYPES.values()
        and not tensor._is_zerotensor()
        and tensor.numel() <= ELEMENTS_MAX
    )


def _stays_on_client(overload):
    return (
        overload.is_view
        or torch.Tag.inplace_view in overload.tags
        or overload.overloadpacket.__name__ in _VIEWS_UNDECLARED
        or overload.namespace != "aten"
        or any("Tensor" not in str(item.type) for item in overload._schema.returns)
    )


def _variant(call):
    def outline(value):
        if isinstance(value, torch.Tensor):
            return (value.dtype, value.dim(), value.is_contiguous(), value.numel() == 0)
        if isinstance(value, list):
            return tuple(map(outline, value[:4]))
        return min(value, 3) if type(value) is int else str(value)[: type(value) is not float and 9]

    return tuple((key, outline(value)) for key, value in call.arguments.items())


def _adapt_relatives(name, found):
    """Calls of a sibling overload, recast for this one: in place, with `out=`, with a scalar."""
    family = lookup(name).packet.strip("_").removeprefix("foreach_")
    adapted = []
    for other, calls in found.items():
        if lookup(other).packet.strip("_").removeprefix("foreach_") != family:
            continue
        for call in calls:
            with contextlib.suppress(Exception):
                candidate = _recast(call, lookup(name))
                candidate.map_tensors(snapshot).run()
                adapted.append(candidate)
            if len(adapted) == len(calls):
                return adapted
    return adapted


def _recast(call, operation):
    results = call.map_tensors(snapshot).run_in_pytorch()
    arguments = {}
    for parameter in operation.parameters:
        value = call.arguments.get(parameter.name)
        if parameter.is_out:
            value = results if "List" in parameter.type else results.pop(0)
        elif value is None and (parameter.has_default or parameter.name in call.arguments):
            if not parameter.has_default:
                arguments[parameter.name] = None
            continue
        arguments[parameter.name] = _as_type(value, parameter.type)
    return Call(operation.name, arguments).map_tensors(snapshot)


def _as_type(value, kind):
    if kind in ("List[Tensor]", "List[number]"):
        items = value if isinstance(value, list) else [value]
        return [_as_type(item, kind[5:-1]) for item in items]
    if kind in ("Tensor", "Optional[Tensor]") and not isinstance(value, torch.Tensor):
        return torch.tensor(1 if value is None else value)
    if kind in ("number", "Optional[number]", "float", "int"):
        value = value.flatten()[0].item() if isinstance(value, torch.Tensor) else value
        return 1 if value is None else value
    return value


def _backward(outputs):
    outputs = [t for t in tree_leaves(outputs) if isinstance(t, torch.Tensor) and t.requires_grad]
    if outputs:
        torch.autograd.backward(outputs, [torch.randn_like(t) for t in outputs])


def _spread(samples, count):
    samples = list(itertools.islice(samples, count * 12))
    return random.Random(0).sample(samples, min(count, len(samples)))


def _run_operators(harvest, samples_max, dtypes):
    from torch.testing._internal.common_methods_invocations import op_db

    for info, dtype in itertools.product(op_db, dtypes):
        if "sparse" in info.name or not info.supports_dtype(dtype, "cpu"):
            continue
        harvest.source = f"operator {info.full_name}"
        learns = info.supports_autograd and dtype in info.supported_backward_dtypes("cpu")
        samples = info.sample_inputs_func(info, "cpu", dtype, learns)
        for sample in _spread(samples, samples_max):
            with contextlib.suppress(Exception), harvest:
                _backward(info(sample.input, *sample.args, **sample.kwargs))
            if info.inplace_variant and not sample.broadcasts_input:
                with contextlib.suppress(Exception), torch.no_grad(), harvest:
                    info.inplace_variant(sample.input.clone(), *sample.args, **sample.kwargs)


def _run_modules(harvest, samples_max):
    from torch.testing._internal.common_modules import module_db

    for info, training in itertools.product(module_db, (True, False)):
        harvest.source = f"module {info.name}"
        samples = info.module_inputs_func(
            info, device="cpu", dtype=torch.float32, requires_grad=training, training=training
        )
        for sample in _spread(samples, samples_max):
            made, given = sample.constructor_input, sample.forward_input
            with contextlib.suppress(Exception), torch.set_grad_enabled(training), harvest:
                module = info.module_cls(*made.args, **made.kwargs).train(training)
                _backward(module(*given.args, **given.kwargs))


def _run_optimizers(harvest):
    from torch.testing._internal.common_optimizers import optim_db

    for info in optim_db:
        if info.only_supports_sparse_grads:
            continue
        harvest.source = f"optimizer {info.name}"
        styles = [{}, *({style: True} for style in info.supported_impls)]
        for sample, style in itertools.product(info.optim_inputs_func(device="cpu"), styles):
            weights = [torch.nn.Parameter(torch.randn(3, 4)) for _ in range(2)]
            for weight in weights:
                weight.grad = torch.randn(3, 4)
            with contextlib.suppress(Exception), harvest:
                info.optim_cls(weights, **sample.kwargs | style).step(lambda: torch.ones(()))


def harvest_calls(samples_max, variants_max, dtypes):
    harvest = Harvest(variants_max)
    random.seed(0)
    np.random.seed(0)
    torch.manual_seed(0)
    torch.set_num_threads(1)
    with warnings.catch_warnings(action="ignore"):
        _run_operators(harvest, samples_max, dtypes)
        _run_modules(harvest, samples_max)
        _run_optimizers(harvest)
        harvest.source = "rare calls"
        with harvest:
            run_rare_calls()
        return harvest.calls(), harvest
