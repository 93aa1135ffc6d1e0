"""Runs valid and mutated calls between guard pages, in forked children, and lists what broke.

Every call runs twice, over different junk, with its operands first against the guard page behind
them and then near the one before. A crash, a changed operand, a moved generator or a result that
differs between the runs is a finding. Errors are fine.
"""

import argparse
import ctypes
import functools
import json
import mmap
import os
import random
import resource
import signal
import sys
import traceback
import warnings
from pathlib import Path

import numpy as np
import torch

from farpoint.errors import OperationFailed
from farpoint.site.kernels import argument_checks
from farpoint.site.kernels import trials as kernel_trials
from farpoint.wire.tensors import layout_of, view
from tests.operations.calls import Call, load_calls, raw_bytes
from tests.operations.mutations import single_mutations, with_all_changed, with_odd_values

CALL_CPU_S_MAX = 2
BLOCK_BYTES_MAX = 16 << 20
HEAP_BYTES_MAX = 4 << 30
CRASHES_PER_OPERATION_MAX = 40


class Guard:
    def __init__(self):
        library = ctypes.CDLL(None)
        self.enabled = ctypes.c_int.in_dll(library, "guard_enabled")
        self.junk = ctypes.c_ubyte.in_dll(library, "guard_junk")
        ctypes.c_size_t.in_dll(library, "guard_bytes_max").value = BLOCK_BYTES_MAX


def place(tensor, at_end):
    """A copy on pages of its own. Both places are equal modulo 64, so that the bits are too."""
    layout = layout_of(tensor)
    data = raw_bytes(tensor)
    base = torch.empty(
        (len(data) + 64) // mmap.PAGESIZE * mmap.PAGESIZE + mmap.PAGESIZE, dtype=torch.uint8
    )
    offset = len(base) - len(data) if at_end else -len(data) % 64
    ctypes.memmove(base.data_ptr() + offset, data, len(data))
    return view(base, layout, offset), base, offset


def run_once(kernel, tensors, scalars, guard, junk, at_end):
    """The bytes of all that the call gave or wrote, and what it did wrong."""
    guard.junk.value = junk
    placed = [place(tensor, at_end) for tensor in tensors]
    operands = [tensor for tensor, _, _ in placed]
    before = [raw_bytes(base) for _, base, _ in placed]
    torch.default_generator.manual_seed(0)
    try:
        outcome = [item is not None and raw_bytes(item) for item in kernel.run(operands, scalars)]
    except Exception:
        outcome = None
    if not kernel.operation.random and torch.rand(()).item() != FIRST_DRAW:
        return outcome, "drew random numbers"
    for index, (tensor, base, offset) in enumerate(placed):
        layout, after = kernel.operands[index], raw_bytes(base)
        end = offset + layout.span_bytes
        if layout_of(tensor) != layout or tensor.untyped_storage().nbytes() != len(after):
            return outcome, f"resized operand {index}"
        if (after[:offset], after[end:]) != (before[index][:offset], before[index][end:]):
            return outcome, f"wrote beside operand {index}"
        if index not in kernel.written and after != before[index]:
            return outcome, f"changed operand {index}"
        if outcome is not None:
            outcome.append(after[offset:end])
    return outcome, None


def examine(call, guard):
    """What was wrong with the call, if anything, and whether it gave results."""
    try:
        kernel, tensors, scalars = call.prepare()
    except (OperationFailed, OverflowError):  # The second is msgpack, for a huge integer.
        return None, False
    guard.enabled.value = 1
    try:
        first, fault = run_once(kernel, tensors, scalars, guard, 0xA5, at_end=True)
        if fault is None:
            second, fault = run_once(kernel, tensors, scalars, guard, 0x3C, at_end=False)
            if fault is None and first != second:
                fault = "showed junk"
    finally:
        guard.enabled.value = 0
    return fault, first is not None


def cases(calls, mutations_max, seed):
    """The valid calls, then single mutations, then as many pairs of mutations."""
    chance = random.Random(seed)
    singles = [mutation for call in calls for mutation in single_mutations(call)]
    singles = chance.sample(singles, min(len(singles), mutations_max))

    def pair(first, pair_seed):
        return lambda: random.Random(pair_seed).choice(single_mutations(first()))()

    pairs = [pair(first, chance.random()) for first in singles[: mutations_max - len(singles)]]
    return [*(lambda call=call: call for call in calls), *singles, *pairs]


def random_cases(change, calls, count, seed):
    """Valid calls, each changed by chance."""

    def make(number):
        chance = random.Random(f"{seed} {number}")
        return change(chance.choice(calls), chance)

    return [lambda number=number: make(number) for number in range(count)]


def report(name, call, fault):
    line = json.dumps({"operation": name, "fault": fault, "note": call.note, "call": str(call)})
    os.write(sys.stdout.fileno(), f"{line}\n".encode())


def build(make):
    """None where PyTorch cannot even make the mutated operand."""
    try:
        return make()
    except (RuntimeError, IndexError, ValueError):
        return None


def run_cases(name, makers, progress, guard):
    while progress[0] < len(makers):
        if (call := build(makers[progress[0]])) is not None:
            signal.setitimer(signal.ITIMER_PROF, CALL_CPU_S_MAX)
            fault, ran = examine(call, guard)
            progress[1] += ran
            if not ran and not call.note:
                fault = "refused a valid call"
            if fault is not None:
                report(name, call, fault)
        progress[0] += 1


def is_refused_by_its_trial(call, refusal=kernel_trials.refusal):
    kernel = call.prepare()[0]
    try:
        return kernel.needs_trial and bool(refusal(kernel.signature, 1))
    except OperationFailed:
        return True


def run_operation(name, makers, guard):
    progress = np.frombuffer(mmap.mmap(-1, 16), np.int64)
    for _ in range(CRASHES_PER_OPERATION_MAX):
        if (child := os.fork()) == 0:
            # MKL and oneDNN print their complaints.
            sys.stdout = os.fdopen(os.dup(1), "w")
            os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
            try:
                run_cases(name, makers, progress, guard)
            except BaseException:
                traceback.print_exc()
            os._exit(0)
        code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        if progress[0] >= len(makers):
            break
        fault = "slow" if code == -signal.SIGPROF else f"crashed ({code})"
        call = build(makers[progress[0]])
        if call is None or not is_refused_by_its_trial(call):
            report(name, call or Call(name, {}), fault)
        progress[0] += 1
    print(json.dumps({"operation": name, "cases": int(progress[0]), "ran": int(progress[1])}))
    sys.stdout.flush()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("calls", type=Path, help="harvested arguments, by operation")
    parser.add_argument("--mutations", type=int, required=True, help="for each operation")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--unchecked", action="store_true", help="switch the argument checks off")
    parser.add_argument("--values", action="store_true", help="change values alone, many at once")
    parser.add_argument(
        "--together", action="store_true", help="change types, sizes, options and values at once"
    )
    options = parser.parse_args()
    if options.unchecked:
        argument_checks.check_signature = lambda operation, arguments: None
    # Trials are slow, so a call gets its trial only after it has crashed here.
    kernel_trials.refusal = lambda signature, threads: None
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    torch.set_grad_enabled(False)
    harvested = load_calls(options.calls)
    resource.setrlimit(resource.RLIMIT_DATA, (HEAP_BYTES_MAX, HEAP_BYTES_MAX))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    guard, choose = Guard(), cases
    if options.values or options.together:
        change = with_all_changed if options.together else with_odd_values
        choose = functools.partial(random_cases, change)
    for name in map(str.strip, sys.stdin):
        makers = choose(harvested[name], options.mutations, f"{options.seed} {name}")
        run_operation(name, makers, guard)


FIRST_DRAW = torch.rand((), generator=torch.Generator().manual_seed(0)).item()

if __name__ == "__main__":
    main()
