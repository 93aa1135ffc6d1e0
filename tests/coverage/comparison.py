"""The one comparison: the same function on the CPU and at a site, down to bits and strides."""

import warnings
from dataclasses import dataclass

import torch
from torch.utils._pytree import tree_flatten, tree_leaves, tree_map

import farpoint as fp

MATCH, REFUSED, WRONG, SKIPPED = "match", "refused", "wrong", "skipped"


@dataclass(frozen=True)
class Verdict:
    kind: str
    detail: str = ""


class Mover:
    """Copies tensors to a device with their strides, offsets and shared storages."""

    def __init__(self, device):
        self.device = device
        self._storages = {}
        self._tensors = {}

    def __call__(self, values):
        return tree_map(self._move, values, is_leaf=lambda value: isinstance(value, torch.Size))

    def _move(self, value):
        if isinstance(value, str | torch.device) and str(value) == "cpu":
            return self.device
        if not isinstance(value, torch.Tensor):
            return value
        if id(value) not in self._tensors:
            self._tensors[id(value)] = (value, self._copy(value))
        return self._tensors[id(value)][1]

    def _copy(self, tensor):
        storage = tensor.untyped_storage()
        key = (storage._cdata, tensor.dtype)
        if key not in self._storages:
            whole = torch.empty(0, dtype=tensor.dtype).set_(storage)
            self._storages[key] = (storage, whole.to(self.device, copy=True))
        view = self._storages[key][1].as_strided(
            tensor.shape, tensor.stride(), tensor.storage_offset()
        )
        view = view.conj() if tensor.is_conj() else view
        view = torch._neg_view(view) if tensor.is_neg() else view
        return view.detach().requires_grad_(tensor.requires_grad)


def gradients(outputs, inputs, create_graph=False):
    """Of a seeded random weighting of the outputs."""
    outputs, inputs = (
        [
            leaf
            for leaf in tree_leaves(tree)
            if isinstance(leaf, torch.Tensor) and leaf.requires_grad
        ]
        for tree in (outputs, inputs)
    )
    if not outputs or not inputs:
        return []
    generator = torch.Generator().manual_seed(4)
    weights = [
        torch.randn(each.shape, dtype=each.dtype, generator=generator).to(each.device)
        for each in outputs
    ]
    return torch.autograd.grad(
        outputs, inputs, weights, allow_unused=True, create_graph=create_graph
    )


def _bits(tensor):
    plain = torch.empty(tensor.shape, dtype=tensor.dtype).copy_(tensor.detach())
    return plain.reshape(-1).view(torch.uint8)


def _outline(tensor):
    # An empty tensor's strides address nothing.
    strides = tensor.stride() if tensor.numel() else None
    return tensor.dtype, tuple(tensor.shape), strides, tensor.requires_grad


def difference(expected, actual, values=True):
    """None if two trees are equal. Raises if the site refuses a value."""
    (wanted, structure), (got, other_structure) = tree_flatten(expected), tree_flatten(actual)
    if structure != other_structure:
        return f"structure {other_structure}, not {structure}"
    fetches = [fp.fetch(item) if isinstance(item, torch.Tensor) else None for item in got]
    fetched = [fetch and fetch.result() for fetch in fetches]
    for position, (one, other, value) in enumerate(zip(wanted, got, fetched, strict=True)):
        if not isinstance(one, torch.Tensor) or value is None:
            if repr(one) != repr(other):
                return f"item {position} is {other!r}, not {one!r}"
        elif _outline(one) != _outline(other):
            return f"tensor {position} is {_outline(other)}, not {_outline(one)}"
        elif values and not torch.equal(_bits(one), _bits(value)):
            gap = (one.detach().to(torch.cdouble) - value.to(torch.cdouble)).abs().max()
            return f"tensor {position} of shape {tuple(one.shape)} differs by {gap:.3g}"
    return None


def _seeded(function, device):
    torch.manual_seed(0)
    with warnings.catch_warnings(action="ignore"):
        return function(device)


def compare(function, session, values=True):
    """`function` takes a device, and gives a tree of tensors."""
    cpu = torch.device("cpu")
    try:
        expected = _seeded(function, cpu)
    except Exception as error:
        return Verdict(SKIPPED, f"fails on the CPU: {error}")
    if any(
        getattr(leaf, "layout", torch.strided) != torch.strided for leaf in tree_leaves(expected)
    ):
        return Verdict(SKIPPED, "not dense")
    try:
        device = session.sites["site-00"].device
        found = difference(expected, _seeded(function, device), values)
        # The second run finds its calls known, so they are repeated natively.
        found = found or difference(expected, _seeded(function, device), values)
        session.synchronize()
    except Exception as error:
        _forget_failures(session)
        return Verdict(REFUSED, f"{type(error).__name__}: {error}")
    if found and difference(expected, _seeded(function, cpu), values):
        return Verdict(SKIPPED, "the CPU does not repeat its own result")
    return Verdict(WRONG, found) if found else Verdict(MATCH)


def _forget_failures(session):
    while True:
        try:
            return session.synchronize()
        except fp.OperationFailed:
            pass
        except fp.FarpointError:
            session.reopen("site-00")


def assert_matches(function, session):
    verdict = compare(function, session)
    assert verdict.kind == MATCH, verdict
