"""Two places to run a researcher's code against protected data: a real site, and this process.

The second labels plain CPU tensors with the same rules. It takes the kernels that PyTorch keeps
for the CPU, such as its fused LSTM, and can compare a block's labels with its steps'.
"""

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from farpoint.errors import ReleaseRefused
from farpoint.site.policy.labels import OPEN, Source, rule_for
from farpoint.site.policy.labels.label import of_field
from farpoint.wire.operations import lookup
from farpoint.wire.tensors import flatten, layout_of
from tests.operations.calls import Call

DATASET, RECORDS, MIN_RECORDS = "ward", 96, 10
NOT_CALLS = ("_local_scalar_dense.", "equal.", "_unsafe_view.", "unsafe_split")


def fields():
    generator = torch.Generator().manual_seed(0)

    def normal(*shape):
        return torch.randn(RECORDS, *shape, generator=generator)

    def whole(high, *shape):
        return torch.randint(high, (RECORDS, *shape), generator=generator)

    return {
        "x": normal(16),
        "y": whole(4),
        "images": normal(1, 32, 32),
        "masks": whole(3, 1, 32, 32),
        "volumes": normal(1, 16, 16, 16),
        "volume_masks": whole(3, 1, 16, 16, 16),
        "integers": whole(2000, 1, 36, 36).to(torch.int16),
        "tokens": whole(20, 6),
        "series": normal(6, 8),
        "times": normal().exp(),
        "events": whole(4).bool().float(),
    }


def is_releasable(label):
    return label.is_open or label.form.records >= MIN_RECORDS


class SiteWard:
    def __init__(self, site):
        self.site, self.device, self.data = site, site.device, site.dataset(DATASET)

    def put(self, value):
        return value.to(self.device)

    def fetch(self, tensor):
        return tensor.detach().cpu()


class PlainWard:
    """The same records with no labels, to compare results with."""

    device = torch.device("cpu")

    def __init__(self):
        self.data = fields()

    def put(self, value):
        return value


class LocalWard(TorchDispatchMode):
    device = torch.device("cpu")

    def __init__(self):
        super().__init__()
        self.data, self._labels = fields(), {}
        for name, tensor in self.data.items():
            label = of_field(Source(DATASET, MIN_RECORDS), name, RECORDS, tensor[0].nbytes)
            self.relabel(tensor, label)

    def relabel(self, tensor, label):
        storage = tensor.untyped_storage()
        self._labels[storage._cdata] = (storage, label)

    def label(self, tensor):
        return self._labels.get(tensor.untyped_storage()._cdata, (None, OPEN))[1]

    def put(self, value):
        return value

    def fetch(self, tensor):
        self._release(self.label(tensor))
        return tensor.detach()

    def may_leave(self, tensor):
        return is_releasable(self.label(tensor))

    def _release(self, label):
        if not is_releasable(label):
            raise ReleaseRefused(f"{label.form.kind.value}: {label.form.cause}")

    def __torch_dispatch__(self, func, types, args=(), kwargs=None):
        kwargs = kwargs or {}
        if func is torch.ops.aten._local_scalar_dense.default:
            self.fetch(args[0])
        passes = func.is_view or torch.Tag.inplace_view in func.tags or func.namespace != "aten"
        if passes or func.__name__.startswith(NOT_CALLS):
            return func(*args, **kwargs)
        operation = lookup(func.__name__)
        given = dict(zip((p.name for p in operation.parameters), args, strict=False)) | kwargs
        call = Call(operation.name, given).map_tensors(lambda tensor: tensor)
        kernel, tensors, scalars = call.prepare()
        before = [self.label(tensor) for tensor in tensors]
        returned = func(*args, **kwargs)
        results = [None if any(r is t for t in tensors) else r for r in flatten(returned)]
        measured = operation.shapes_depend_on_values(kernel.signature.arguments, kernel.operands)
        if not measured:
            layouts = tuple(None if result is None else layout_of(result) for result in results)
            kernel = call.prepare(layouts)[0]
        offsets = [tensor.storage_offset() * tensor.element_size() for tensor in tensors]
        sizes = [tensor.untyped_storage().nbytes() for tensor in tensors]
        results = [result for result in results if result is not None]
        for result in results:
            # A loss's storage can be larger than the loss. A site's never is.
            if result.untyped_storage().nbytes() > layout_of(result).span_bytes:
                result.untyped_storage().resize_(layout_of(result).span_bytes)
        rule = rule_for(kernel)
        facts = (before, offsets, sizes, scalars, tensors)
        if measured:
            self._release(rule.shape_label(before))
            labels = rule.measured_labels(results, *facts)
        else:
            labels = rule.apply(*facts)
        for tensor, label in zip(
            [tensors[i] for i in kernel.written] + results, labels, strict=True
        ):
            self.relabel(tensor, label)
        return returned
