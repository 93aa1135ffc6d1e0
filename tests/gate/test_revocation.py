"""A grant that ends while a kernel runs."""

import time
from types import SimpleNamespace

import torch

from farpoint import errors
from farpoint.site.executor.definitions import Runnable
from farpoint.site.executor.heap import Heap
from farpoint.site.executor.interpreter import Interpreter
from farpoint.site.memory.ledger import Ledger
from farpoint.site.memory.reservations import RoomQueue
from farpoint.site.policy.labels import OPEN, Source, rule_for
from farpoint.site.policy.labels.label import of_field
from farpoint.wire import instructions as ins
from farpoint.wire.replies import Failure
from farpoint.wire.tensors import layout_of
from tests.operations.calls import Call


def test_the_kernels_message_is_still_withheld():
    table, protected = torch.zeros(4), torch.tensor([4711, 4711])
    heap = Heap("site", RoomQueue(Ledger(1 << 20), 0, time.monotonic), 1 << 20)
    heap.put(heap.cells, 1, table, layout_of(table), OPEN)
    cell = heap.put(
        heap.cells, 2, protected, layout_of(protected), of_field(Source("chest", 2), "ages", 2, 8)
    )

    def revoke():
        heap.poison(cell, Failure.of(errors.AccessDenied, "the grant has ended"))

    lock = SimpleNamespace(release=revoke, acquire=lambda: True)
    host = SimpleNamespace(config=SimpleNamespace(name="site"), lock=lock, confine=None)
    interpreter = Interpreter(host, heap, 1, lambda kind, text, _: Failure.of(kind, text))
    call = Call("index.Tensor", {"self": table, "indices": [protected]})
    kernel = call.prepare((layout_of(table[:2]),))[0]
    defined = Runnable(kernel, rule_for(kernel), "index", (), False)
    failure = interpreter.call(heap.cells, defined, ins.Call(0, [1, 2], [0, 0], [], [3]))
    assert "withheld" in failure.message and "4711" not in failure.message
