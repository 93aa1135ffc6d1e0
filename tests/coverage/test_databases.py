"""A seeded part of the survey. `python -m tests.coverage.survey` runs all of it."""

import random
import re

import pytest
import torch

from tests.coverage.comparison import MATCH, REFUSED, WRONG
from tests.coverage.databases import subjects
from tests.coverage.survey import examine, overall

PARTS = 2
SAMPLES = {"operator": 4, "module": 2, "optimizer": 2}
SPECIAL = "nn.functional|prod|max|median|masked_fill|ormqr|det|matmul|vals|rank|norm"
PARTLY_REFUSED = {
    "_batch_norm_with_update",
    "_native_batch_norm_legit",
    "as_strided_scatter",
    "linalg.pinv",
    "linalg.pinv.hermitian",
    "linalg.pinv.singular",
    "native_batch_norm",
    "native_group_norm",
    "nn.Transformer",
    "nn.functional.bilinear",
    "torch._scaled_mm",
    "torch._scaled_mm_v2",
    # These are in the samples from PyTorch 2.14 on.
    "linalg.matrix_sqrth",
    "linalg.polar",
    "torch.ops.aten._scaled_dot_product_flash_attention_for_cpu",
}


def chosen():
    """Those that need special handling, and a quarter of the other operators."""
    draw = random.Random(0).random
    return [
        subject
        for subject in subjects()
        if draw() < 0.25 or subject.kind != "operator" or re.search(SPECIAL, subject.name)
    ]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("part", range(PARTS))
def test_samples_match_the_cpu(session, part):
    matched, faults, some = 0, {}, chosen()[part::PARTS]
    for subject in some:
        verdicts = examine(subject, session, SAMPLES[subject.kind], [torch.float32])
        outcome = overall(verdicts)
        matched += outcome == MATCH
        if outcome == WRONG or (outcome == REFUSED and subject.name not in PARTLY_REFUSED):
            faults[subject.name] = {key: it for key, it in verdicts.items() if it.kind == outcome}
    assert not faults
    assert matched >= 0.9 * len(some)
