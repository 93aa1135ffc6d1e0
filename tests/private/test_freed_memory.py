"""An executor that has held records shows nothing of them once the grant has ended."""

import subprocess
import sys

import pytest

PROGRAM = """
from types import SimpleNamespace
import torch
from farpoint.errors import AccessDenied
from farpoint.site.executor.revocations import Revocations
from farpoint.site.memory.allocator import Allocator
from farpoint.site.policy.labels import Source, of_aggregate

def leftovers():
    found = 0
    for size in (16, 4096, 1 << 17):
        records = [torch.full((size,), 7.0) for _ in range(16)]
        del records[::2]
        found += sum(int((torch.empty(size) == 7).sum()) for _ in range(8))
    return found

Allocator(has_kernel_threads=True)
gate = SimpleNamespace(ended=lambda source: None, has_grant=lambda source: True)
revocations = Revocations(gate, SimpleNamespace(cells={}))
revocations.remember(of_aggregate({Source("scans", 10, "version", 0)}, 10))
revocations.tick()
before = leftovers()
ENDING
revocations.tick()
print(before > 0, leftovers())
"""


@pytest.mark.parametrize(
    "ending",
    [
        'gate.ended = lambda source: AccessDenied("it has ended")',
        "gate.has_grant = lambda source: False",
    ],
    ids=["import remains", "import is gone"],
)
def test_memory_that_no_kernel_writes_is_zero_after_a_grant_ends(ending):
    """In a process of its own, since the change lasts."""
    program = PROGRAM.replace("ENDING", ending)
    output = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert output.stdout.split() == ["True", "0"], output.stderr
