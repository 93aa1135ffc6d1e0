"""Runs PyTorch's sample databases through a real site, and lists what is missing.

python -m tests.coverage.survey --write docs/coverage.md
"""

import argparse
import collections
import concurrent.futures
import functools
import multiprocessing
import re
import sys
import warnings
from pathlib import Path

import torch

import farpoint as fp
from tests.coverage.comparison import MATCH, REFUSED, SKIPPED, WRONG, compare
from tests.coverage.databases import subjects

DTYPES = "float32,float64,bfloat16,complex64,int64,bool"
MARKER = "<!-- The rest is written by tests/coverage/survey.py. -->\n"


def examine(subject, session, samples_max, dtypes):
    """The verdict of each case, by its description."""
    return {
        description: compare(function, session, subject.has_values)
        for description, function in subject.cases(samples_max, dtypes)
    }


def overall(verdicts):
    """The worst verdict. `out=` counts only when it is wrong, since autograd never uses it."""
    kinds = {
        verdict.kind
        for description, verdict in verdicts.items()
        if verdict.kind == WRONG or not description.startswith("out ")
    }
    return next((kind for kind in (WRONG, REFUSED, MATCH) if kind in kinds), SKIPPED)


@functools.cache
def _session(profile):
    return fp.connect(profile)


def _examine_in_worker(profile, samples_max, dtypes, index):
    return examine(subjects()[index], _session(profile), samples_max, dtypes)


def _reason(verdicts):
    verdict = next(
        verdict
        for description, verdict in verdicts.items()
        if verdict.kind == REFUSED and not description.startswith("out ")
    )
    text = re.split(r"\. |\n| \(first issued", verdict.detail.partition(": ")[2])[0]
    return text[:140].replace("|", "/")


def _page(results):
    lines = ["", "| | Match in every case | Refused in some | Wrong | Cases that match |"]
    lines.append("|---|---|---|---|---|")
    for kind in ("operator", "module", "optimizer"):
        chosen = [verdicts for subject, verdicts in results if subject.kind == kind]
        counts = collections.Counter(map(overall, chosen))
        cases = collections.Counter(v.kind for verdicts in chosen for v in verdicts.values())
        total = len(chosen) - counts[SKIPPED]
        lines.append(
            f"| {kind.capitalize()}s | {counts[MATCH]} of {total} "
            f"({counts[MATCH] / max(total, 1):.1%}) | {counts[REFUSED]} | {counts[WRONG]} | "
            f"{cases[MATCH]:,} of {cases.total() - cases[SKIPPED]:,} |"
        )
    lines += [
        "",
        "## What is missing",
        "",
        "| Name | Cases refused | First error |",
        "|---|---|---|",
    ]
    for subject, verdicts in results:
        if overall(verdicts) == REFUSED:
            kinds = collections.Counter(verdict.kind for verdict in verdicts.values())
            share = f"{kinds[REFUSED]} of {kinds[REFUSED] + kinds[MATCH]}"
            lines.append(f"| `{subject.name}` | {share} | {_reason(verdicts)} |")
    return "\n".join(lines) + "\n"


def _report(subject, verdicts):
    for kind in (WRONG, REFUSED):
        cases = [(key, verdict) for key, verdict in verdicts.items() if verdict.kind == kind]
        if cases:
            key, verdict = min(cases, key=lambda case: case[0].startswith("out "))
            detail = " ".join(verdict.detail.split())[:330]
            print(
                f"{kind} {subject.name} {len(cases)}/{len(verdicts)} [{key}] {detail}", flush=True
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", default="", help="a regular expression for names")
    parser.add_argument("--samples", type=int, default=24, help="for each name and dtype")
    parser.add_argument("--dtypes", default=DTYPES)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--write", type=Path, help="the page whose generated part to replace")
    options = parser.parse_args()
    torch.set_num_threads(1)
    warnings.simplefilter("ignore")
    dtypes = tuple(getattr(torch, name) for name in options.dtypes.split(","))
    chosen = [at for at, each in enumerate(subjects()) if re.search(options.only, each.name)]
    results = []
    with (
        fp.LocalCluster(sites=1, rtt_ms=0) as cluster,
        concurrent.futures.ProcessPoolExecutor(
            options.workers, multiprocessing.get_context("fork")
        ) as pool,
    ):
        work = functools.partial(_examine_in_worker, cluster.profile(), options.samples, dtypes)
        for index, verdicts in zip(chosen, pool.map(work, chosen), strict=True):
            results.append((subjects()[index], verdicts))
            _report(*results[-1])
    page = _page(results)
    print(page.partition("\n## ")[0])
    if options.write:
        options.write.write_text(options.write.read_text().partition(MARKER)[0] + MARKER + page)
    return any(overall(verdicts) == WRONG for _, verdicts in results)


if __name__ == "__main__":
    sys.exit(main())
