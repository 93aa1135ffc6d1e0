"""One short fault run must keep every promise, and the checker must notice when one is broken."""

import copy
from dataclasses import replace

from tests.history import run
from tests.history.check import LOSSES, Checker
from tests.history.history import History
from tests.history.programs import BALLAST_BYTES

SEED = 1
FAULTS_S = 38
PREFIX_CALLS = 2000


def first(history, op, condition=lambda call: call.ok):
    return next(call for call in history.calls if call.op == op and condition(call))


def is_of_one_dataset(one, other):
    return (one.sites, one.args["name"]) == (other.sites, other.args["name"])


def a_wrong_bit(history):
    first(history, "fetch").value = "0" * 16


def a_repeated_write(history):
    calls = []
    for call in history.calls[:PREFIX_CALLS]:
        calls += [call, replace(call, id=f"{call.id}-again")] if call.op == "write" else [call]
    history.calls = calls


def a_stale_plan_input(history):
    del history.calls[PREFIX_CALLS:]
    for call in history.calls:
        if call.op == "replay":
            call.args = {"scale": 0.5}


def a_frozen_side_effect(history):
    """As if a matched plan's Python had not run, or its value reads gave the recording's."""
    del history.calls[PREFIX_CALLS:]
    for call in history.calls:
        if call.op == "define":
            call.args = {"style": "plain"}


def a_missed_poisoning(history):
    for call in history.calls:
        if call.op in ("fetch", "collect") and call.error == "OperationFailed":
            call.error = None


def a_loss_with_no_fault(history):
    call = first(history, "fetch")
    call.error, call.value = "ObjectLost", None


def a_torn_save(history):
    call = first(history, "load")
    call.value = {**call.value, "last": "0" * 16}


def save_then_read(history, save, **outcome):
    """After all else, `save` is acknowledged and a read follows. A run need have no such pair."""
    last = max(call.end or call.begin for call in history.calls)
    saved = replace(save, begin=last + 1, end=last + 2)
    read = replace(saved, id="read", op="load", begin=last + 3, end=last + 4, **outcome)
    history.calls += [saved, read]


def a_lost_save(history):
    save_then_read(history, first(history, "save"), error="AccessDenied", value=None)


def a_damaged_save(history):
    call = first(history, "load")
    call.error, call.message = "ObjectLost", "every copy of dataset 'x' is damaged or missing"


def a_dead_clients_save_lands_last(history):
    """A save never returns, a later one is acknowledged, and then the earlier is read."""
    read = first(history, "load")
    other = first(history, "save", lambda call: call.ok and not is_of_one_dataset(call, read))
    history.calls = [call for call in history.calls if call.op not in ("load", "delete")]
    for call in history.calls:
        if call.op == "save" and is_of_one_dataset(call, read):
            call.end = None
    later = replace(other, sites=read.sites, args={**other.args, "name": read.args["name"]})
    save_then_read(history, later, value=read.value)


def an_early_free(history):
    for sample in history.samples:
        sample.sessions = [
            [name, count, size % BALLAST_BYTES] for name, count, size in sample.sessions
        ]


def a_late_free(history):
    for sample in history.samples:
        sample.sessions = [[name, count, BALLAST_BYTES] for name, count, _ in sample.sessions]


def a_dead_client_kept(history):
    dead = next(fault for fault in history.faults if fault.kind == "kill_client").targets[0]
    for sample in history.samples:
        sample.sessions.append([dead, 0, 0])


def an_ended_session_served(history):
    call = first(history, "probe", lambda call: call.error in LOSSES)
    later = replace(call, id="later", begin=call.end + 1e-6, end=call.end + 2e-6, error=None)
    history.calls.insert(history.calls.index(call) + 1, later)


def a_released_scan(history):
    first(history, "steal", lambda call: call.error).error = None


def a_hang(history):
    first(history, "fetch").end += 300


FORGERIES = {
    a_wrong_bit: "right_values",
    a_repeated_write: "right_values",
    a_stale_plan_input: "right_values",
    a_frozen_side_effect: "right_values",
    a_missed_poisoning: "right_values",
    a_loss_with_no_fault: "justified_errors",
    a_torn_save: "durable_saves",
    a_lost_save: "durable_saves",
    a_damaged_save: "durable_saves",
    a_dead_clients_save_lands_last: "durable_saves",
    an_early_free: "memory",
    a_late_free: "memory",
    a_dead_client_kept: "cleanup",
    an_ended_session_served: "final_expiry",
    a_released_scan: "scans_stay",
    a_hang: "nothing_hangs",
}
OTHER_PROGRAMS = (a_repeated_write, a_stale_plan_input, a_frozen_side_effect)
"""These change what the reference computes, as the bug would change what a site computes."""


def test_a_fault_run_keeps_every_promise_and_no_forgery_of_it_passes(tmp_path):
    history = run.run(tmp_path, SEED, FAULTS_S)
    checker = Checker(history)
    assert checker.violations() == []
    assert {"cut", "crash", "kill_executor", "kill_client"} <= {f.kind for f in history.faults}
    plans = ("plans matched in replay", "plans skipped in replay", "plans skipped in train")
    for case in ("values", "losses", *plans):
        assert checker.judged[case], f"the run has no {case}"

    for forge, rule in FORGERIES.items():
        forged = History(
            [copy.copy(call) for call in history.calls],
            history.faults,
            copy.deepcopy(history.samples),
        )
        forge(forged)
        judge = Checker(forged, None if forge in OTHER_PROGRAMS else checker.owed)
        assert any(getattr(judge, rule)()), f"{rule} missed {forge.__name__}"
