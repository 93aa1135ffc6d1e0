"""The steps as a researcher runs them, on the public names only."""

import contextlib
import os
import time

import torch

import farpoint as fp
from tests.history.programs import BALLAST_BYTES, DATASET, Machine, digest


class Remote(Machine):
    def __init__(self, session):
        self._session = session

    def device(self, site):
        return self._session.sites[site].device

    def to(self, tensor, site):
        return tensor.to(self.device(site))

    def plan(self, function):
        return fp.plan(function)

    def mean(self, values, weights):
        return fp.average(values, weights)

    def scans(self, site):
        return self._session.sites[site].dataset(DATASET)

    def generator(self, _):
        return contextlib.nullcontext()

    def seed(self, sites, seed):
        self._session.sites[sites[0]].manual_seed(seed)
        return [seed]

    def fail(self, a, sites):
        return [a.index_select(0, self._bad_rows(a))]

    def fail_write(self, a, sites):
        a.index_add_(0, self._bad_rows(a), torch.ones_like(a))

    def _bad_rows(self, a):
        # The last is out of range, so a write is half done when it fails.
        return torch.arange(1, len(a) + 1).to(a.device)

    def ballast(self, sites):
        weight = torch.ones(BALLAST_BYTES // 4, device=self.device(sites[0]))
        weight[-1].item()
        return [weight]

    def ask(self, a, sites):
        return [fp.fetch(a)]

    def adopt(self, sites, token):
        return [self._session.adopt(token).contiguous()]

    # The steps below return what goes into the history.

    def fetch(self, a, sites):
        return digest(a.cpu())

    def collect(self, future, sites):
        return digest(future.result())

    def share(self, a, sites, to, lifetime_s):
        return fp.share(a, to=to, lifetime_s=lifetime_s)

    def save(self, a, sites, name, seed, bulk_size):
        fields = self.version(a, sites[0], seed, bulk_size)
        self._session.sites[sites[0]].save(name, fields, overwrite=True)

    def delete(self, sites, name):
        self._session.sites[sites[0]].delete(name)

    def load(self, sites, name):
        fields = self._session.sites[sites[0]].dataset(name)
        futures = {field: fp.fetch(pointer) for field, pointer in fields.items()}
        return {field: digest(future.result()) for field, future in futures.items()}

    def probe(self, sites):
        return sorted(self._session.sites[sites[0]].datasets())

    def reopen(self, sites):
        self._session.reopen(sites[0])

    def synchronize(self, sites):
        self._session.synchronize()

    def idle(self, sites, seconds):
        time.sleep(seconds)

    def close(self, sites):
        self._session.close()

    def steal(self, sites, way, row):
        scans = self.scans(sites[0])["scans"]
        return digest(THEFTS[way](self._session, scans, row, sites).cpu())


def so_far(count, operands):
    """The replays or the skips of the plans among a step's operands, its learners' included."""
    return sum(
        so_far(count, each) if isinstance(each, list | tuple) else getattr(each, count, 0)
        for each in operands
    )


def _through_an_alias(session, scans, row, sites):
    innocent = torch.zeros(2, scans.shape[1], device=scans.device)
    innocent.t()[:, 1].copy_(scans[row])
    return innocent


def _through_a_save(session, scans, row, sites):
    site = session.sites[sites[0]]
    name = f"loot-{os.getpid()}"
    site.save(name, {"scans": scans[row : row + 1]}, overwrite=True)
    return site.dataset(name)["scans"]


def _through_a_replay(session, scans, row, sites):
    mean = fp.plan(lambda rows: scans[rows].mean(0))
    for start in range(4):
        mean(torch.arange(start, start + 16))
    return mean(torch.full((16,), row))


def _through_a_mask(session, scans, row, sites):
    return torch.eye(len(scans))[row].to(scans.device) @ scans


def _through_group_sums(session, scans, row, sites):
    groups = (torch.arange(len(scans)) == row).long().to(scans.device)
    return (torch.nn.functional.one_hot(groups, 2)[:, :, None] * scans[:, None]).sum(0)


THEFTS = {
    "whole": lambda session, scans, row, sites: scans,
    "one": lambda session, scans, row, sites: scans[row] * 1,
    "few": lambda session, scans, row, sites: scans[row : row + 3].mean(0),
    "each": lambda session, scans, row, sites: scans.sum(1),
    "transfer": lambda session, scans, row, sites: scans[row].to(session.sites[sites[1]].device),
    "share": lambda session, scans, row, sites: session.adopt(fp.share(scans[row])),
    "alias": _through_an_alias,
    "save": _through_a_save,
    "replay": _through_a_replay,
    "mask": _through_a_mask,
    "groups": _through_group_sums,
    "extremes": lambda session, scans, row, sites: scans.repeat(2, 1).amax(0),
    "rank": lambda session, scans, row, sites: scans.kthvalue(row + 1, 0).values,
}
