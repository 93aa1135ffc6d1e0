"""Gives a pointer's value the place in a local storage that it has in its storage at the site.

`torch.save` writes each storage once, so views and tied weights load as they would from the CPU.
Only the saved tensors' elements are fetched. The rest of a storage is written as zeros.
"""

import threading
import weakref

import torch

from farpoint import errors
from farpoint.client.transport import futures
from farpoint.client.transport.storage import Storage
from farpoint.wire import limits, tensors
from farpoint.wire.layout import Layout

_twins: weakref.WeakValueDictionary[tuple[object, ...], torch.UntypedStorage]
_twins = weakref.WeakValueDictionary()
"""Each lives as long as the pickler that was given it."""


def local_view(storage: Storage, layout: Layout, offset: int) -> torch.Tensor:
    if not layout.elements:
        return futures.value_now(storage, layout, offset)
    if storage.size_bytes > limits.VALUE_BYTES_MAX >= layout.span_bytes:
        raise errors.QuotaExceeded(
            f"a view is saved with its whole storage, here {storage.size_bytes} bytes: "
            "`clone()` it first"
        )
    value = futures.value_now(storage, layout, offset)
    # With the type, since `torch.save` refuses two types in one storage.
    key = threading.get_ident(), storage.place.stream.id, storage.id, layout.dtype
    twin = _twins.get(key)
    if twin is None or twin.is_shared():
        if layout == tensors.packed(layout) and layout.span_bytes == storage.size_bytes:
            _twins[key] = value.untyped_storage()
            return value
        elements = -(-storage.size_bytes // layout.item_bytes)
        twin = _twins[key] = value.new_zeros(elements).untyped_storage()
    view = tensors.view(value.new_empty(0).set_(twin), layout, offset)
    once = tuple(slice(None if stride else 1) for stride in layout.stride)
    view[once].copy_(value[once])
    return view.detach()
