"""The door's pipe to an executor that does not read."""

from farpoint.site import orders
from farpoint.site.door import executors
from farpoint.sockets.loop import Loop
from farpoint.wire import frames
from farpoint.wire.limits import MIB


def test_parcels_past_the_quota_wait_as_failures_without_their_bytes(monkeypatch):
    monkeypatch.setattr(executors, "CREDIT_BYTES", 0)
    loop = Loop()
    pipe = executors.ExecutorPipe(loop, print, print)
    pipe.quota_bytes = 4 * MIB
    with pipe.far_end:
        for ticket in range(40):
            data = memoryview(bytes(MIB))
            parcel = frames.Parcel("ada", "s", "t", ticket, b"", None, 0, 0, data)
            pipe.send(orders.Arrive("s", memoryview(frames.encode(parcel))))
        waiting = [frames.decode_parcel(parts[1]) for parts in pipe._endpoint._bulk]
        loop.close()
    assert sum(len(parcel.data) for parcel in waiting) <= 5 * MIB
    assert (waiting[-1].ticket, waiting[-1].failure.kind) == (39, "QuotaExceeded")
