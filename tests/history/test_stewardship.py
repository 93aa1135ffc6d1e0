"""Stewards act while researchers work and nodes fail. No forgery of that history may pass."""

import copy

from tests.history.history import Fault, load
from tests.history.stewardship import records, run
from tests.history.stewardship.check import Checker, load_keys

SEED = 1
FAULTS_S = 30


def done(history, op):
    return [call for call in history.calls if call.op == op and call.ok]


def later(history, call, act):
    """A copy of a call, made just after an act and before anything else."""
    again = copy.deepcopy(call)
    again.sites = sorted(call.sites, key=lambda site: site != act.sites[0])
    again.sites[0], again.begin, again.end = act.sites[0], act.end + 1e-6, act.end + 2e-6
    history.calls = sorted([*history.calls, again], key=lambda each: each.begin)
    return again


def last_reading(history, op, site=records.SITES[0]):
    return [call for call in done(history, op) if call.sites == [site]][-1]


def rows_that_shifted(history):
    call = done(history, "total")[0]
    call.args["ids"] = [each + 1 for each in call.args["ids"]]


def other_weights(history):
    done(history, "fit")[0].value["digests"][0] = "0" * 16


def a_step_taken_twice(history):
    done(history, "count")[0].value["uses"] += records.BATCH * len(records.SITES)


def a_lost_checkpoint(history):
    call = done(history, "count")[0]
    later(history, call, call).value["first"] = 0


def a_sum_with_other_noise(history):
    call = done(history, "private_sum")[0]
    call.value[0] += call.args["noise"] * call.args["clip"] / 16


def noise_that_served_twice(history):
    call = done(history, "private_sum")[0]
    later(history, call, call)


def a_lost_append(history):
    act = done(history, "append")[0]
    listing = later(history, done(history, "list")[0], act)
    listing.value = [[0, act.args["ids"][0]]]
    history.calls = [act, listing]


def an_undone_withdrawal(history):
    act = done(history, "withdraw")[0]
    call = last_reading(history, "list", act.sites[0])
    call.value.append([act.args["ids"][0], act.args["ids"][0] + 1])


def a_sum_over_a_withdrawn_record(history):
    act = done(history, "withdraw")[0]
    later(history, done(history, "total")[0], act).args["ids"] = act.args["ids"]


def training_on_a_withdrawn_record(history):
    act = done(history, "withdraw")[0]
    slot = records.slot_of(act.sites[0], act.args["ids"][0])
    later(history, done(history, "count")[0], act).value["used"] = [slot]


def training_on_an_appended_record(history):
    done(history, "count")[0].value["used"].append(records.RECORDS_MAX - 1)


def a_file_that_keeps_a_record(history):
    done(history, "search")[-1].value["later"] = ["a file"]


def a_file_that_keeps_a_record_for_a_while(history):
    done(history, "search")[0].value["at_once"] = ["a file"]


def a_save_erased_with_other_records(history):
    act, call = done(history, "withdraw")[0], done(history, "recall")[0]
    call = later(history, call, act)
    call.args |= {"ids": [], "made": 0, "way": "save"}
    call.error, history.calls, history.faults = "ObjectLost", [act, call], []


def a_wait_for_a_stopped_neighbour(history):
    call = done(history, "open")[0]
    call.end = call.begin + run.STOP_S
    history.faults = [Fault("stop_executor", call.sites, call.begin, call.end, victims=["other"])]


def served_under(limit):
    def forge(history):
        act = copy.deepcopy(done(history, "grant")[0])
        act.op, act.args = limit, {"name": "" if limit == "stop" else "analyst"}
        act.begin = act.end = max(call.begin for call in history.calls) + 1
        history.calls.append(act)
        later(history, done(history, "total")[0], act)

    forge.__name__ = f"served_under_a_{limit}"
    return forge


def an_undone_revocation(history):
    act = done(history, "revoke")[0]
    later(history, done(history, "terms")[0], act).value["granted"].append(act.args["name"])


def an_overspent_budget(history):
    for call in done(history, "grant"):
        call.args["epsilon"] = 0.1


def a_refunded_budget(history):
    last_reading(history, "terms").value["spent"]["spender"] = 0


def a_resumed_run_that_overspends(history):
    last_reading(history, "terms").value["spent"]["private-learner"] += 1000


def a_log_that_shows_less(history):
    last_reading(history, "audit").value["bytes"]["analyst"] = 4


def a_log_that_hides_its_loss(history):
    for fault in history.faults:
        fault.state = "old"
    history.calls = [call for call in history.calls if call.op != "accept_loss"]
    for call in done(history, "audit"):
        call.value["problem"] = None


def a_wrong_value_after_a_wait(history):
    done(history, "crowd")[0].value = "0" * 16


def a_site_past_its_quota(history):
    history.samples[0].sessions.append(["crowd-0", 1, records.MEMORY_BYTES + 1])


def refused_for_no_reason(error):
    def forge(history):
        call = done(history, "crowd")[0]
        call.error, history.calls, history.faults = error, [call], []

    forge.__name__ = f"{error}_for_no_reason"
    return forge


def a_hang(history):
    done(history, "total")[0].end += 300


FORGERIES = {
    rows_that_shifted: "right_sums",
    other_weights: "right_training",
    a_step_taken_twice: "right_training",
    a_lost_checkpoint: "right_training",
    a_sum_with_other_noise: "right_private_sums",
    noise_that_served_twice: "right_private_sums",
    a_lost_append: "lasting_records",
    an_undone_withdrawal: "lasting_records",
    a_sum_over_a_withdrawn_record: "withdrawals",
    training_on_a_withdrawn_record: "withdrawals",
    training_on_an_appended_record: "withdrawals",
    a_file_that_keeps_a_record: "withdrawals",
    a_file_that_keeps_a_record_for_a_while: "withdrawals",
    a_save_erased_with_other_records: "justified_errors",
    a_wait_for_a_stopped_neighbour: "neighbours",
    **{served_under(limit): "access" for limit in ("revoke", "block", "stop")},
    an_undone_revocation: "access",
    an_overspent_budget: "budgets",
    a_refunded_budget: "budgets",
    a_resumed_run_that_overspends: "budgets",
    a_log_that_shows_less: "audit",
    a_log_that_hides_its_loss: "audit",
    a_wrong_value_after_a_wait: "room",
    a_site_past_its_quota: "room",
    **{
        refused_for_no_reason(error): "justified_errors"
        for error in ("QuotaExceeded", "ObjectLost", "AccessDenied", "ReleaseRefused")
    },
    a_hang: "nothing_hangs",
}


def missed_forgeries(history, keys):
    missed = []
    for forge, rule in FORGERIES.items():
        forge(forged := copy.deepcopy(history))
        if not any(getattr(Checker(forged, keys), rule)()):
            missed.append(forge.__name__)
    return missed


def test_stewards_acts_and_faults_break_no_promise_and_no_forgery_passes(tmp_path):
    folder = run.record(tmp_path, SEED, FAULTS_S)
    history, keys = load(folder), load_keys(folder)
    assert Checker(history, keys).violations() == []
    assert {"crash", "flip", "kill_client"} <= {fault.kind for fault in history.faults}
    assert missed_forgeries(history, keys) == []
