"""A process's first calls import much, and a signal may come at any point of that."""

import subprocess
import sys

import pytest

import farpoint as fp

PROGRAM = """
import contextlib, signal, sys, torch, farpoint as fp

class Trap:
    def find_spec(self, name, *_):
        if name == "sympy.polys":
            sys.meta_path.remove(self)
            print("signalled")
            signal.raise_signal(signal.SIGINT)

def begin():
    with fp.connect(sys.argv[1]) as session:
        held[:] = [torch.ones(2).to(session.sites["site-00"].device)]
        return (held[0] * 2).tolist()

held = []
if sys.argv[2] == "computes":
    signal.signal(signal.SIGINT, lambda *_: [each.sin() for each in held])
sys.meta_path.insert(0, Trap())
with contextlib.suppress(KeyboardInterrupt):
    begin()
print(begin())
"""


@pytest.mark.parametrize("handler", ["raises", "computes"])
def test_a_signal_during_the_first_imports_harms_no_later_call(handler):
    with fp.LocalCluster(1, rtt_ms=0) as cluster:
        command = [sys.executable, "-c", PROGRAM, cluster.profile(), handler]
        done = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert done.stdout == "signalled\n[2.0, 2.0]\n", done.stderr
