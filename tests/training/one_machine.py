"""The programs that a Trainer must equal, in plain PyTorch, written from docs/trainer.md alone."""

import copy
import hashlib
import math
from collections import deque

import torch
import torch.nn.functional as F
from torch import nn

RECORDS = {"site-00": 96, "site-01": 50, "site-02": 70}
BATCH = 16


def scans_of(site, records=None):
    source = torch.Generator().manual_seed(int(site[-2:]))
    scans = torch.randn(records or RECORDS[site], 12, generator=source) + int(site[-2:])
    return {"scans": scans, "labels": (scans[:, 0] > scans[:, 1]).long()}


def add_wards(cluster, name="ward"):
    for site in cluster.site_names:
        cluster.add_dataset(site, name, scans_of(site))
        cluster.grant(site, name, release="aggregates")


def network():
    with torch.random.fork_rng():
        torch.default_generator.manual_seed(7)
        layers = [nn.Linear(12, 9), nn.BatchNorm1d(9), nn.ReLU(), nn.Dropout(0.2), nn.Linear(9, 2)]
        return nn.Sequential(*layers)


def loss(model, batch):
    return F.cross_entropy(model(batch["scans"]), batch["labels"])


class Counting:
    """A loss with state in Python."""

    def __init__(self):
        self.calls = 0

    def __call__(self, model, batch):
        self.calls += 1
        return loss(model, batch) * (1 + self.calls % 7 / 8)


def adamw(model):
    return torch.optim.AdamW(model.parameters(), lr=0.01)


def cosine(optimizer):
    return torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 50)


def seed_of(text):
    return int(hashlib.sha256(text.encode()).hexdigest()[:16], 16)


def coded(values, bits):
    """What a vector becomes in that many bits: each block has a scale of its own."""
    blocks = values.view(math.ceil(len(values) / 512), -1)
    if bits == 1:
        scales = blocks.abs().mean(1, keepdim=True).bfloat16().to(values.dtype)
        return torch.where(blocks >= 0, scales, -scales).flatten()
    scales = blocks.abs().amax(1, keepdim=True) / (2 ** (bits - 1) - 1)
    scales = scales.clamp(min=2**-126).bfloat16().to(values.dtype)
    return ((blocks / scales).round() * scales).flatten()


class ChangesOnOneMachine:
    """A round with `average_bits`, `overlap_rounds` or `outer_optimizer`."""

    def __init__(self, parameters, mean, bits=None, overlap=False, outer_optimizer=None):
        self.mean, self.bits, self.overlap = mean, bits, overlap
        self.dtype = torch.promote_types(parameters[0].dtype, torch.float32)
        self.common = [each.detach().to(self.dtype, copy=True).contiguous() for each in parameters]
        self.outer = outer_optimizer and outer_optimizer(self.common)
        self.first = self.vector(self.common)
        self.starts, self.errors, self.sent = {}, {}, {}

    def vector(self, tensors):
        """Zeros fill it up to the fewest equal blocks of up to 512 values, a multiple of 8."""
        values = torch.cat([each.detach().flatten().to(self.dtype) for each in tensors])
        return F.pad(values, (0, -len(values) % (8 * math.ceil(len(values) / 512))))

    def parts(self, vector):
        sizes = [each.numel() for each in self.common]
        parts = vector[: sum(sizes)].split(sizes)
        return [part.view_as(each) for part, each in zip(parts, self.common, strict=True)]

    def with_feedback(self, sender, values):
        if not self.bits:
            return values
        values = values + self.errors.get(sender, 0)
        result = coded(values, self.bits)
        self.errors[sender] = values - result
        return result

    def end_round(self, parameters):
        """`parameters` maps each site to its own."""
        sent = {
            site: self.with_feedback(site, self.vector(own) - self.starts.get(site, self.first))
            for site, own in parameters.items()
        }
        if due := (self.sent if self.overlap else sent):
            mean = self.with_feedback("mean", self.mean([due[site] for site in parameters]))
            for weights, change in zip(self.common, self.parts(mean), strict=True):
                if self.outer:
                    weights.grad = -change
                else:
                    weights += change
            if self.outer:
                self.outer.step()
        self.sent = sent
        for site, own in parameters.items():
            start = self.parts(self.vector(self.common) + (sent[site] if self.overlap else 0))
            self.starts[site] = self.vector(start)
            for parameter, values in zip(own, start, strict=True):
                parameter.data.copy_(values)

    def mean_gradients(self, parameters):
        sent = []
        for site, own in parameters.items():
            gradients = [0 * each if each.grad is None else each.grad for each in own]
            sent.append(self.with_feedback(site, self.vector(gradients)))
        means = self.parts(self.with_feedback("mean", self.mean(sent)))
        pairs = zip(own, means, strict=True)
        return [None if p.grad is None else torch.empty_like(p).copy_(mean) for p, mean in pairs]

    def common_weights(self, sites):
        """Between rounds. A mean that is on its way is added as it will arrive."""
        if not (self.overlap and self.sent):
            return self.common
        mean = self.mean([self.sent[site] for site in sites]) + self.errors.get("mean", 0)
        return self.parts(
            self.vector(self.common) + (coded(mean, self.bits) if self.bits else mean)
        )

    def change_sites(self, newcomer=None, source=None):
        self.errors.pop("mean", None)
        for by_site in (self.starts, self.errors, self.sent):
            if source in by_site:
                by_site[newcomer] = by_site[source]


class OneMachine:
    def __init__(self, model=None, *, optimizer=adamw, scheduler=None, loss=loss, **settings):
        self.settings = {"average_every": 1, "delay": 0, "seed": 0, "batch_size": BATCH} | settings
        self.loss, self.step, self.losses, self.late = loss, 0, {}, deque()
        self.sites, self.generators = {}, {}
        for site in settings.get("sites", RECORDS):
            own = copy.deepcopy(model or network())
            opt = optimizer(own)
            self.sites[site] = own, opt, scheduler and scheduler(opt)
            self.seed(site)
        self.make = optimizer, scheduler
        chosen = [
            settings.get(key) for key in ("average_bits", "overlap_rounds", "outer_optimizer")
        ]
        self.changes = any(chosen) and ChangesOnOneMachine(self.averaged(own), self.mean, *chosen)
        self.averages_weights = (
            self.settings["average_every"] > 1 or any(chosen[1:]) or settings.get("keep_local")
        )

    def is_kept(self, name):
        return any(f"{name}.".startswith(f"{x}.") for x in self.settings.get("keep_local", ()))

    def averaged(self, model):
        named = model.named_parameters()
        return [each for name, each in named if each.requires_grad and not self.is_kept(name)]

    def seed(self, site):
        seed = seed_of(f"{self.settings['seed']}/{site}/step/{self.step}")
        self.generators[site] = torch.Generator().manual_seed(seed).get_state()

    def drop(self, site):
        del self.sites[site]
        if self.changes:
            self.changes.change_sites()

    def take_back(self, site):
        model, optimizer, scheduler = next(iter(self.sites.values()))
        if self.changes:
            self.changes.change_sites(site, next(iter(self.sites)))
        own = copy.deepcopy(model)
        opt = self.make[0](own)
        schedule = scheduler and self.make[1](opt)
        opt.load_state_dict(copy.deepcopy(optimizer.state_dict()))
        if schedule:
            schedule.load_state_dict(scheduler.state_dict())
        self.sites = dict(sorted({**self.sites, site: (own, opt, schedule)}.items()))
        self.seed(site)

    def mean(self, tensors):
        counts = [RECORDS[site] for site in self.sites]
        if self.settings.get("weighting") == "equal" or len(set(counts)) == 1:
            return sum(tensors[1:], tensors[0]) / len(tensors)
        shares = [count / sum(counts) for count in counts]
        terms = [share * tensor for share, tensor in zip(shares, tensors, strict=True)]
        return sum(terms[1:], terms[0]) / sum(shares)

    def backward(self, site):
        model, size = self.sites[site][0], self.settings["batch_size"]
        epoch, position = divmod(self.step, RECORDS[site] // size)
        seed = seed_of(f"{self.settings['seed']}/{site}/epoch/{epoch}")
        order = torch.randperm(RECORDS[site], generator=torch.Generator().manual_seed(seed))
        rows = order[position * size :][:size]
        model.zero_grad()
        total = 0
        with torch.random.fork_rng():
            torch.set_rng_state(self.generators[site])
            for part in rows.split(self.settings.get("micro_batch_size", size)):
                batch = {field: values[part] for field, values in scans_of(site).items()}
                value = self.loss(model, batch) * (len(part) / size)
                value.backward()
                total = total + value.detach()
            self.generators[site] = torch.get_rng_state()
        if "max_grad_norm" in self.settings:
            nn.utils.clip_grad_norm_(model.parameters(), self.settings["max_grad_norm"])
        return total.item()

    def columns(self):
        return list(zip(*[own[0].parameters() for own in self.sites.values()], strict=True))

    def fit(self, steps):
        every, delay = self.settings["average_every"], self.settings["delay"]
        while self.step < steps:
            self.losses[self.step + 1] = {site: self.backward(site) for site in self.sites}
            self.step += 1
            if not self.averages_weights:
                grads = [[each.grad for each in column] for column in self.columns()]
                means = [None if own[0] is None else self.mean(own) for own in grads]
                self.late.append(self.coded_gradients() if self.changes else means)
                if len(self.late) <= delay:
                    continue
                for column, mean in zip(self.columns(), self.late.popleft(), strict=True):
                    for parameter in column:
                        parameter.grad = None if mean is None else mean.clone()
            for _, optimizer, scheduler in self.sites.values():
                optimizer.step()
                if scheduler:
                    scheduler.step()
            if self.averages_weights and self.step % every == 0:
                self.end_round({site: self.averaged(own[0]) for site, own in self.sites.items()})
        return self

    def coded_gradients(self):
        averaged = {site: self.averaged(own[0]) for site, own in self.sites.items()}
        means = iter(self.changes.mean_gradients(averaged))
        return [next(means) if column[0].requires_grad else None for column in self.columns()]

    def end_round(self, parameters):
        if self.changes:
            return self.changes.end_round(parameters)
        for column in zip(*parameters.values(), strict=True):
            mean = self.mean([each.data for each in column])
            for parameter in column:
                parameter.data.copy_(mean)

    def model(self, site=None):
        models = [own[0] for own in self.sites.values()]
        result = copy.deepcopy(self.sites[site][0] if site else models[0]).eval()
        is_mid_round = self.step % self.settings["average_every"]
        if self.changes and self.averages_weights and not is_mid_round:
            common = self.changes.common_weights(self.sites)
            for parameter, values in zip(self.averaged(result), common, strict=True):
                parameter.data.copy_(values)
        for name, tensor in result.state_dict(keep_vars=True).items():
            if site and self.is_kept(name):
                continue
            if "running_" in name or (
                tensor.requires_grad and (is_mid_round or self.is_kept(name))
            ):
                tensor.data.copy_(self.mean([model.state_dict()[name] for model in models]))
        return result


def assert_same(trainer, expected):
    got, wanted = trainer.model().state_dict(), expected.model().state_dict()
    assert trainer.step == expected.step
    assert trainer.losses == {step: expected.losses[step] for step in trainer.losses}
    assert expected.step in trainer.losses
    torch.testing.assert_close(got, wanted, rtol=0, atol=0)
