"""The rules against an independent measure: which records move each element of a result."""

import os

import pytest
import torch

from farpoint.errors import ReleaseRefused
from farpoint.site.policy.labels import Source
from farpoint.site.policy.labels.label import of_field
from tests.gate import programs
from tests.gate.wards import MIN_RECORDS, LocalWard

PROGRAMS = int(os.environ.get("FARPOINT_GATE_PROGRAMS", 200))
SHARDS = 4


def released(seed, records):
    """The positions of the program's values that the labels let out, and that owe to records."""
    with LocalWard() as ward:
        ward.relabel(records, of_field(Source("ward", MIN_RECORDS), "x", 24, records[0].nbytes))
        try:
            values = programs.run(seed, records, ward.put)
        except ReleaseRefused:
            return []
    return [index for index, value in enumerate(values) if ward.may_leave(value)]


@pytest.mark.parametrize("shard", range(SHARDS))
def test_no_released_element_depends_on_only_a_few_records(shard):
    generator = torch.Generator().manual_seed(0)
    records = torch.rand(programs.ROWS, programs.WIDTH, generator=generator).double() + 1
    aggregates, leaks = 0, []
    for seed in range(shard, PROGRAMS, SHARDS):
        positions = released(seed, records)
        values = programs.run(seed, records)
        counts = {index: torch.zeros(values[index].shape) for index in positions}
        for row in range(programs.ROWS):
            changed = records.clone()
            changed[row] *= 1.5
            others = programs.run(seed, changed)
            for index in positions:
                counts[index] += others[index] != values[index]
        aggregates += sum(bool(count.any()) for count in counts.values())
        leaks += [
            (seed, index)
            for index, count in counts.items()
            if ((count > 0) & (count < MIN_RECORDS)).any()
        ]
    assert not leaks
    assert aggregates > PROGRAMS // SHARDS
