"""The records and the researchers of a stewardship run. A record follows from its site and id."""

import functools

import torch

from tests.history.programs import noise
from tests.training import one_machine

SITES = ("site-00", "site-01")
WARD = "ward"
"""The steward appends to it and withdraws from it."""
COHORT = "cohort"
"""The steward only appends to it, so training on its first records has one right result."""
FIRST_RECORDS, RECORDS_MAX, FEATURES = 320, 4096, 512
SLOTS = len(SITES) * RECORDS_MAX
ROLES = {
    "analyst": ("aggregates", WARD),
    "counter": ("aggregates", WARD),
    "learner": ("aggregates", COHORT),
    "spender": ("private", WARD),
    "private-learner": ("private", WARD),
}
"""Each researcher's grant and dataset."""
BYSTANDERS = ("bystander-0", "bystander-1", "bystander-2")
"""They never connect, so their grants can stay revoked through many faults."""
CROWD = ("crowd-0", "crowd-1")
BATCH, RUN_EPSILON = 16, 2.0
CROWD_ELEMENTS, CROWD_STRIDE = 4 << 20, 4099
MEMORY_BYTES, SESSION_MEMORY_BYTES = 128 << 20, 72 << 20
"""A step of the crowd's holds three times 16 MiB, so its four sessions do not fit at once."""
SETTINGS = {
    "memory_bytes": MEMORY_BYTES,
    "session_memory_bytes": SESSION_MEMORY_BYTES,
    "keep_noise_keys": True,
    "executors_max": 3,
}


@functools.cache
def scan_of(site, record_id):
    # The cohort's seeds are small, and no search may take its records for these.
    return noise(1000 + slot_of(site, record_id), FEATURES)


def slot_of(site, record_id):
    return SITES.index(site) * RECORDS_MAX + record_id


def ward_records(site, ids):
    """A record's `marks` are ones, with a two in its slot, so their sum tells who is in it.

    With zeros for the ones, each slot would be a group of one record, which a site refuses."""
    slots = torch.tensor([slot_of(site, each) for each in ids])
    return {
        "scans": torch.stack([scan_of(site, each) for each in ids]),
        "slot": slots,
        "marks": torch.ones(len(ids), SLOTS, dtype=torch.uint8).scatter_(1, slots[:, None], 2),
    }


def cohort_records(site, count=None):
    return one_machine.scans_of(site, count)


def ids_in(ranges):
    return [each for span in ranges for each in range(*span)]


def averaging_of(run):
    return [{}, {"average_every": 4}, {"delay": 2}][run % 3]


def private_function(record):
    return record["scans"][:12].tanh() * 3


def crowd_step(start):
    doubled = start * 2
    mixed = doubled + start
    return mixed[::CROWD_STRIDE].clone()
