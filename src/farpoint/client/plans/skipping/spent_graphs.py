"""The graph of a result that `backward` has used up, such as a returned loss.

An observation describes every node. A replay gives the result a first node, which raises the real
error and leads to the same leaves. The others are built when somebody follows `next_functions`.
"""

import functools
from collections.abc import Callable, Hashable
from typing import Any, NamedTuple
from weakref import WeakValueDictionary

import torch

from farpoint.client.plans.skipping import pytorch
from farpoint.client.plans.skipping.exact import Constant, NotClosed, frozen
from farpoint.client.plans.skipping.snapshot import Snapshot
from farpoint.client.pytorch import inference_mode


class NodeForm(NamedTuple):
    kind: type
    name: str
    saved: tuple[tuple[str, Constant, bool], ...]
    """For each attribute: its value or the text of its error, and whether it is an error."""
    edges: tuple[tuple[int | None, int], ...]
    """To a node's number, or for a leaf to the complement of its position in the snapshot."""

    @property
    def error(self) -> str:
        return next((text.value for _, text, is_error in self.saved if is_error), "")


class Graph(NamedTuple):
    root: int
    nodes: tuple[tuple[int, NodeForm], ...]
    """Numbered across all the results of a call."""
    leaves: tuple[int, ...]
    error: str
    """What another backward pass raises."""


class GraphReader:
    """For the results of one call."""

    def __init__(self, snapshot: Snapshot) -> None:
        self._leaves = snapshot.pointer_numbers
        self._nodes: list[Any] = []
        self._numbers: dict[Any, int] = {}
        self._fronts: dict[int, set[int]] = {}
        """By a result's node: those that a backward pass from it reaches before it fails."""

    def read(self, tensor: torch.Tensor) -> Graph:
        """Raises `NotClosed`."""
        if tensor.output_nr:
            raise NotClosed("it returns a later output of an operation, with its graph")
        root, forms = self._number(tensor.grad_fn), dict[int, NodeForm]()
        pending, leaves = [root], set()
        while pending:
            if (number := pending.pop()) < 0:
                leaves.add(~number)
            elif number not in forms:
                forms[number] = self._form(self._nodes[number])
                pending += _following(forms[number])
        front, error = _front(root, forms)
        if any(other in front or root in its for other, its in self._fronts.items()):
            raise NotClosed("one of its results can still be differentiated by another")
        self._fronts[root] = front
        return Graph(root, tuple(forms.items()), tuple(sorted(leaves)), error)

    def _number(self, node: Any) -> int:
        if isinstance(node, pytorch.FUNCTION_BASE):
            raise NotClosed("it returns a tensor with a custom function in its graph")
        if hasattr(node, "variable"):
            if id(node.variable) not in self._leaves:
                raise NotClosed("it returns a tensor whose graph leads to a new leaf")
            return ~self._leaves[id(node.variable)]
        if node not in self._numbers:
            self._numbers[node] = len(self._nodes)
            self._nodes.append(node)
        return self._numbers[node]

    def _form(self, node: Any) -> NodeForm:
        kind: Any = type(node)
        saved = tuple((name, *_outcome(node, name)) for name in pytorch.saved_names(kind))
        edges = tuple((it and self._number(it), output) for it, output in node.next_functions)
        return NodeForm(kind, node.name(), saved, edges)


def _outcome(node: Any, name: str) -> tuple[Constant, bool]:
    try:
        value, is_error = getattr(node, name), False
    except RuntimeError as error:
        value, is_error = str(error), True
    if isinstance(value, torch.Tensor):
        raise NotClosed("it returns a tensor for a later backward pass")
    return Constant(frozen(value), value), is_error


def _following(form: NodeForm) -> list[int]:
    return [number for number, _ in form.edges if number is not None]


def _front(root: int, forms: dict[int, NodeForm]) -> tuple[set[int], str]:
    front, error, pending = set(), "", [root]
    while pending:
        if (number := pending.pop()) < 0:
            raise NotClosed("it returns a tensor for a later backward pass")
        if number not in front:
            front.add(number)
            error = error or forms[number].error
            pending += [] if forms[number].error else _following(forms[number])
    if not error:
        raise NotClosed("it returns a tensor for a later backward pass")
    return front, error


class Rebuilder:
    """One graph, for as long as a snapshot is current. It holds the graph's leaves."""

    def __init__(self, graph: Graph, snapshot: Snapshot) -> None:
        self.graph, self.forms = graph, dict(graph.nodes)
        leaves = map(snapshot.pointers.__getitem__, graph.leaves)
        # So that each replay adds one edge, and not one for each leaf.
        self.source = _apply(_Spent, None, _scalar, *leaves)
        edges = zip(graph.leaves, self.source.grad_fn.next_functions, strict=True)
        self.accumulators = {~leaf: node for leaf, (node, _) in edges}

    def attach(
        self, number: int, built: "BuiltNodes", make: Callable[[], Any], *inner: torch.Tensor
    ) -> Any:
        """What `make` gives, with this node. `inner` has the call's results that it leads to."""
        function = _function_for(self.forms[number].kind)
        tensor = _apply(function, _Position(self, number, built), make, self.source, *inner)
        built[number] = tensor.grad_fn
        return tensor


BuiltNodes = WeakValueDictionary[int, Any]
"""Those of one replay, by number."""


class _Position(NamedTuple):
    rebuilder: Rebuilder
    number: int
    built: BuiltNodes


class _Spent(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, position: _Position | None, make: Any, *sources: torch.Tensor) -> Any:
        ctx.position = position
        return make()

    @staticmethod
    def backward(ctx: Any, *gradients: Any) -> Any:
        raise RuntimeError(ctx.position.rebuilder.graph.error)


class _DescribedNode:
    """Gives a node the attributes of the one that was observed."""

    position: _Position

    def name(self) -> str:
        return self._form().name

    @functools.cached_property
    def next_functions(self) -> tuple[tuple[Any, int], ...]:
        return tuple((self._node(number), output) for number, output in self._form().edges)

    def __getattr__(self, name: str) -> Any:
        for own_name, outcome, is_error in self._form().saved:
            if own_name == name:
                if is_error:
                    raise RuntimeError(outcome.value)
                return outcome.value
        raise AttributeError(f"{type(self).__name__!r} object has no attribute {name!r}")

    def _form(self) -> NodeForm:
        return self.position.rebuilder.forms[self.position.number]

    def _node(self, number: int | None) -> Any:
        rebuilder, _, built = self.position
        if number is None or number < 0:
            return number and rebuilder.accumulators[number]
        return built.get(number) or rebuilder.attach(number, built, _scalar).grad_fn


@functools.cache
def _function_for(kind: Hashable) -> Any:
    return pytorch.with_nodes_like(_Spent, kind, _DescribedNode)


def _apply(function: Any, *args: Any) -> Any:
    with inference_mode(False):  # which also switches grad mode on
        return function.apply(*args)


def _scalar() -> torch.Tensor:
    return torch.zeros((), device="cpu")
