"""Seeds that pass the hang limit only because the simulation shrinks credit below one message.

Each piece of 24 bytes then waits for its own acknowledgement, which comes with the next beat.
"""

import pytest

from farpoint.wire import channel
from tests.simulation import run


@pytest.mark.parametrize("seed", [50214, 50517])
def test_it_keeps_every_promise_once_each_chunk_is_acknowledged_at_once(monkeypatch, seed):
    monkeypatch.setattr(channel, "_UNASKED_BYTES_MAX", 1)
    assert run.run_seed(seed)["checked"] > 20
