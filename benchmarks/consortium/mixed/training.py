"""A job's training: by hand, with the Trainer, and in plain PyTorch on one machine."""

import functools
import hashlib
import math
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from pathlib import Path

import torch
from torch import Tensor, nn

import farpoint as fp
from benchmarks.consortium.load import site_name
from benchmarks.consortium.mixed import models
from benchmarks.consortium.mixed.load import HELD_OUT, Job

LOG_EVERY_STEPS = 20


class TimeToLeave(Exception):
    pass


def _optimizer(job: Job, model: nn.Module) -> torch.optim.Optimizer:
    if job.optimizer == "AdamW":
        return torch.optim.AdamW(model.parameters(), lr=3e-4)
    return torch.optim.SGD(model.parameters(), lr=3e-3, momentum=0.9, weight_decay=1e-4)


def _scheduler(job: Job, optimizer: torch.optim.Optimizer) -> torch.optim.lr_scheduler.LRScheduler:
    if job.schedule == "cosine":
        return torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 100_000)
    return torch.optim.lr_scheduler.StepLR(optimizer, 200, 0.98)


def _seed(job: Job, site: int, purpose: str, number: int) -> int:
    """As the Trainer derives its seeds, so that one plain loop is the reference for all jobs."""
    text = f"{job.seed}/{site_name(site)}/{purpose}/{number}"
    return int(hashlib.sha256(text.encode()).hexdigest()[:16], 16)


def _batches(job: Job, site: int) -> Iterator[Tensor]:
    epoch = 0
    while True:
        source = torch.Generator().manual_seed(_seed(job, site, "epoch", epoch))
        for rows in torch.randperm(job.epoch_records, generator=source).split(job.batch):
            if len(rows) == job.batch or not job.uses_trainer:
                yield rows
        epoch += 1


def _digest(tensors: Iterable[Tensor]) -> str:
    weights = torch.cat([tensor.detach().reshape(-1) for tensor in tensors]).cpu()
    return hashlib.sha256(weights.numpy().tobytes()).hexdigest()


class Loop:
    """The hand-written loop. Its subclasses say where it runs."""

    def __init__(
        self,
        job: Job,
        copies: Sequence[nn.Module],
        datasets: Sequence[Mapping[str, Tensor]],
        wrap: Callable[[Callable], Callable],
    ) -> None:
        self.job, self.copies, self.datasets, self.step = job, copies, datasets, 0
        self.optimizers = [_optimizer(job, model) for model in copies]
        self.schedulers = [_scheduler(job, each) for each in self.optimizers if job.schedule]
        self.batches = [_batches(job, site) for site in job.sites]
        self.parameters = [list(model.parameters()) for model in copies]

        def train(rows: list[Tensor]) -> list[Tensor]:
            losses = []
            for model, data, own_rows in zip(copies, datasets, rows, strict=True):
                model.zero_grad()
                loss = criterion(model, {field: values[own_rows] for field, values in data.items()})
                loss.backward()
                if max_grad_norm:
                    nn.utils.clip_grad_norm_(model.parameters(), max_grad_norm)
                losses.append(loss.detach())
            if averages_gradients:
                set_to_mean([[parameter.grad for parameter in own] for own in parameters])
            if not codes_gradients:
                update()
            return losses

        def update() -> None:
            for optimizer in optimizers:
                optimizer.step()

        @torch.no_grad()
        def set_to_mean(tensors: list[list[Tensor]]) -> None:
            for own, means in zip(tensors, average(tensors), strict=True):
                for tensor, mean in zip(own, means, strict=True):
                    tensor.copy_(mean)

        # The plans name only what a script's globals would be: `self` and `job` would slow them.
        max_grad_norm = job.max_grad_norm
        averages_gradients = job.average_every == 1 and not job.average_bits
        codes_gradients = job.average_every == 1 and bool(job.average_bits)
        optimizers, parameters = self.optimizers, self.parameters
        average, criterion = self.average, self.criterion
        self._train, self._update = wrap(train), wrap(update) if codes_gradients else None
        self._average_weights = wrap(lambda: set_to_mean(parameters))
        self._averager = job.average_bits and fp.Averager(
            copies, job.average_every, bits=job.average_bits, gradients=codes_gradients
        )

    average: Callable[[list[list[Tensor]]], list[list[Tensor]]]
    criterion: Callable[[nn.Module, Mapping[str, Tensor]], Tensor]

    def advance(self) -> list[Tensor]:
        losses = self._train([next(own) for own in self.batches])
        if self._averager:
            self._averager.step()
        if self._update:
            self._update()
        for scheduler in self.schedulers:
            scheduler.step()
        self.step += 1
        every = self.job.average_every
        if not self._averager and every > 1 and self.step % every == 0:
            self._average_weights()
        return losses

    def digest(self) -> str:
        return "".join(_digest(own) for own in self.parameters)


class OnOneMachine(Loop):
    def __init__(self, job: Job) -> None:
        seeds = [_seed(job, site, "step", 0) for site in job.sites]
        self._states = [torch.Generator().manual_seed(seed).get_state() for seed in seeds]
        datasets = [models.synthetic(job.dataset, site) for site in job.sites]
        super().__init__(job, [job.build() for _ in job.sites], datasets, lambda step: step)

    @staticmethod
    def average(tensors: list[list[Tensor]]) -> list[list[Tensor]]:
        columns = zip(*tensors, strict=True)
        return [[sum(rest, first) / len(tensors) for first, *rest in columns]] * len(tensors)

    def criterion(self, model: nn.Module, batch: Mapping[str, Tensor]) -> Tensor:
        """Each copy draws its dropout from a generator of its own, as at its site."""
        number = self.copies.index(model)
        torch.default_generator.set_state(self._states[number])
        loss = models.loss(model, batch)
        self._states[number] = torch.default_generator.get_state()
        return loss

    def digest(self) -> str:
        if not all(each.isfinite().all() for own in self.parameters for each in own):
            raise ValueError(f"{self.job.name} diverged, so equal weights would prove nothing")
        if not self.job.uses_trainer:
            return super().digest()
        if self._averager:
            return _digest(self._averager.common_weights())
        is_mid_round = self.step % self.job.average_every
        return _digest((self.average(self.parameters) if is_mid_round else self.parameters)[0])


class ByHand(Loop):
    average = staticmethod(fp.average)
    criterion = staticmethod(models.loss)

    def __init__(
        self, job: Job, session: "fp.Session", checkpoint: Path | None, done: Callable[[int], None]
    ) -> None:
        sites = [session.sites[site_name(number)] for number in job.sites]
        for number, site in zip(job.sites, sites, strict=True):
            site.manual_seed(_seed(job, number, "step", 0))
        datasets = [site.dataset(job.dataset) for site in sites]
        super().__init__(job, fp.replicate(job.build(), sites), datasets, fp.plan)
        self._session, self._checkpoint, self._done = session, checkpoint, done
        self._unlogged: deque[Future] = deque()
        self.logged: list[float] = []

    def train_until(self, steps: float, leave_at: float = math.inf) -> None:
        while self.step < steps:
            if time.time() >= leave_at:
                raise TimeToLeave
            losses = self.advance()
            self._session.mark().add_done_callback(functools.partial(self._marked, self.step))
            if self.job.reads_loss:
                self.logged += [each.result().item() for each in list(map(fp.fetch, losses))]
            elif self._checkpoint and self.step % LOG_EVERY_STEPS == 0:
                self._unlogged.extend(map(fp.fetch, losses))
                while self._unlogged and self._unlogged[0].done():
                    self.logged.append(self._unlogged.popleft().result().item())
        if self._checkpoint:
            state = {name: fp.fetch(value) for name, value in self.copies[0].state_dict().items()}
            torch.save({name: value.result() for name, value in state.items()}, self._checkpoint)
        self._session.synchronize()

    def _marked(self, step: int, future: Future) -> None:
        if future.exception() is None:
            self._done(step)

    @torch.no_grad()
    def evaluate(self) -> list[float]:
        scores = []
        for model, data in zip(self.copies, self.datasets, strict=True):
            held_out = {field: values[-HELD_OUT:] for field, values in data.items()}
            scores.append(fp.fetch(models.accuracy(model.eval(), held_out)))
            model.train()
        return [score.result().item() for score in scores]


class WithTrainer:
    def __init__(
        self, job: Job, session: "fp.Session", checkpoint: Path | None, done: Callable[[int], None]
    ) -> None:
        self._done = done
        self._trainer = fp.Trainer(
            session,
            job.build(),
            job.dataset,
            loss=models.loss,
            optimizer=functools.partial(_optimizer, job),
            scheduler=functools.partial(_scheduler, job) if job.schedule else None,
            sites=[site_name(number) for number in job.sites],
            batch_size=job.batch,
            average_every=job.average_every,
            max_grad_norm=job.max_grad_norm,
            seed=job.seed,
            checkpoint=checkpoint,
            checkpoint_every=2**62,  # Each `fit` ends with one.
            **{"average_bits": job.average_bits} if job.average_bits else {},  # Not in 0.1.0.
        )

    @property
    def step(self) -> int:
        return self._trainer.step

    def train_until(self, steps: float, leave_at: float = math.inf) -> None:
        def report(event: object) -> None:
            if isinstance(event, fp.StepDone):
                self._done(event.step)
            if time.time() >= leave_at:
                raise TimeToLeave

        self._trainer.fit(int(min(steps, 2**40)), progress=False, watch=report)

    def evaluate(self) -> list[float]:
        return list(self._trainer.evaluate(models.accuracy).values())

    def digest(self) -> str:
        return _digest(self._trainer.model().parameters())


def at_sites(
    job: Job, session: "fp.Session", checkpoint: Path | None, done: Callable[[int], None]
) -> ByHand | WithTrainer:
    """`done` is told the number of each step once every site has finished it."""
    return (WithTrainer if job.uses_trainer else ByHand)(job, session, checkpoint, done)
