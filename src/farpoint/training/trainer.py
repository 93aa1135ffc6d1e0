"""The ready-made loop: it issues steps, collects what the sites confirm, and outlives a site."""

import dataclasses
import os
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future
from typing import Any, Generic, Literal, TypeVar

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

import farpoint as fp
from farpoint.training import checkpoints, evaluation
from farpoint.training.batches import Batches
from farpoint.training.events import Event, SiteLost, SiteReturned, StepDone
from farpoint.training.federation import Federation
from farpoint.training.member import Recipe
from farpoint.training.progress import progress_bar
from farpoint.training.replication import copy_on
from farpoint.training.roster import LOSSES, Roster, log
from farpoint.training.settings import Loss, Metric, Settings, check_choice, check_count
from farpoint.training.state import Snapshot

M = TypeVar("M", bound=nn.Module)

STEPS_AHEAD_MAX = 256
"""Steps issued whose losses have not come back."""
ROUNDS_AHEAD_MAX = 4
"""Snapshots taken and not yet confirmed, beyond `delay`. Each is a copy of a site's state."""

_CPU = torch.device("cpu")


class Trainer(Generic[M]):
    """Trains copies of a model at several sites, and averages across them.

    `loss(model, batch)` gives the mean over a batch, which maps the dataset's fields to tensors.
    `optimizer(model)` and `scheduler(optimizer)` build one for each site's copy. If the checkpoint
    exists, training goes on from it. `docs/trainer.md` describes every setting.
    """

    def __init__(
        self,
        session: "fp.Session",
        model: M,
        dataset: str | Mapping[str, str],
        *,
        loss: Loss,
        optimizer: Callable[[M], Optimizer],
        scheduler: Callable[[Optimizer], LRScheduler] | None = None,
        sites: "Iterable[fp.Site | str] | None" = None,
        batch_size: int | None = None,
        micro_batch_size: int | None = None,
        average_every: int = 1,
        delay: int = 0,
        weighting: Literal["records", "equal"] = "records",
        max_grad_norm: float | None = None,
        seed: int = 0,
        checkpoint: str | os.PathLike[str] | None = None,
        checkpoint_at: Literal["researcher", "sites"] = "researcher",
        checkpoint_every: int = 1000,
        on_site_loss: Literal["raise", "continue"] = "raise",
    ) -> None:
        settings = Settings(
            batch_size, micro_batch_size, average_every, delay, weighting, max_grad_norm, seed
        )
        check_choice("checkpoint_at", checkpoint_at, "researcher", "sites")
        check_choice("on_site_loss", on_site_loss, "raise", "continue")
        check_count("checkpoint_every", checkpoint_every, least=1)
        _check_makers(model, loss=loss, optimizer=optimizer, scheduler=scheduler or loss)
        self.losses: dict[int, dict[str, float]] = {}
        """By step, then by site."""
        self.events: list[SiteLost | SiteReturned] = []
        self._session = session
        self._sites = _chosen(session, dataset, sites)
        datasets = _datasets(dataset, self._sites)
        template = copy_on(model, _CPU)
        template = template if template.training else template.train()
        self._recipe = Recipe(template, datasets, loss, optimizer, scheduler, settings)
        self._batches = {
            name: Batches(site, datasets[name], batch_size, seed)
            for name, site in self._sites.items()
        }
        self._checkpoints = self._keeper(checkpoint, checkpoint_at)
        self._checkpoint_every = checkpoint_every
        self._outlives_sites = on_site_loss == "continue"
        self._roster = Roster(session)
        self._unreported: deque[tuple[int, dict[str, Future[Tensor]]]] = deque()
        self._unconfirmed: deque[tuple[Snapshot, list[Future[Tensor]]]] = deque()
        self._confirmed: Snapshot | None = None
        self._listeners: list[Callable[[Event], None]] = []
        self._is_torn = False
        start = self._checkpoints.read() if self._checkpoints else None
        self._saved_step = start.step if start else 0
        self._go_on_from(start, self._sites)
        if start is None and isinstance(self._checkpoints, checkpoints.AtSites):
            self._save(self._checkpoints)
        elif self._outlives_sites or self._checkpoints:
            # For a checkpoint, this finds state that cannot be saved before any training is done.
            self._confirm_now()

    @property
    def step(self) -> int:
        """How many steps have been taken, in this process and before its checkpoint."""
        return self._federation.step

    @property
    def sites(self) -> list[str]:
        """Those that take part now."""
        return list(self._federation.names)

    def fit(
        self, steps: int, report: Callable[[Event], None] | None = None, progress: bool = True
    ) -> None:
        """Train until `steps` have been taken in all. Returns once every site has finished them.

        `report` is given each event in order, on this thread, between steps.
        """
        check_count("steps", steps, least=0)
        self._check_whole()
        with progress_bar(self.step, steps, progress) as show:
            self._listeners = [show, report] if report else [show]
            try:
                while not self._try_to_reach(steps):
                    pass
            except fp.FarpointError:
                self._dismiss_failures()
                raise
            finally:
                self._roster.hang_up()

    def evaluate(
        self,
        metric: Metric | None = None,
        dataset: str | Mapping[str, str] | None = None,
        local_statistics: bool = False,
    ) -> dict[str, Any]:
        """For each site, the mean of `metric(model, batch)`, by default the loss, over a dataset.

        The model is that of `model()`, but with `local_statistics` it has each site's own
        BatchNorm statistics.
        """
        self._check_whole()
        federation, recipe = self._federation, self._recipe
        datasets = recipe.datasets if dataset is None else _datasets(dataset, federation.names)
        models = federation.consensus(local_statistics=local_statistics)
        return evaluation.evaluate(
            federation.members, models, datasets, metric or recipe.loss, recipe.settings
        )

    def model(self) -> M:
        """The sites' common model, on the CPU and in evaluation mode."""
        self._check_whole()
        first: Any = self._federation.consensus(local_statistics=False)[0]
        model: M = copy_on(first, _CPU)
        return model

    def _try_to_reach(self, steps: int) -> bool:
        """False if sites were lost on the way, and the others have been set back."""
        try:
            self._take_back_returned()
            while self.step < steps:
                self._take_step()
            self._finish()
            return True
        except LOSSES:
            if not self._outlives_sites or not self._leave_out_lost():
                raise
            return False

    def _dismiss_failures(self) -> None:
        """One cause fails many operations. The session must not raise the rest at a later fit."""
        losses = [loss for _, arrivals in self._unreported for loss in arrivals.values()]
        for each in losses + [proof for _, proofs in self._unconfirmed for proof in proofs]:
            each.exception()
        self._roster.settle((fp.FarpointError,))

    def _take_step(self) -> None:
        federation = self._federation
        self._is_torn = True
        losses = map(fp.fetch, federation.advance())
        self._unreported.append((self.step, dict(zip(federation.names, losses, strict=True))))
        self._is_torn = False
        if self._checkpoints and self.step % self._checkpoint_every == 0:
            self._save(self._checkpoints)
        elif self._outlives_sites and federation.is_between_rounds:
            self._take_snapshot()
        self._confirm(ahead=ROUNDS_AHEAD_MAX + self._recipe.settings.delay)
        self._report_losses(ahead=STEPS_AHEAD_MAX)
        self._take_back_returned()

    def _finish(self) -> None:
        self._report_losses(ahead=0)
        if self._checkpoints and self.step != self._saved_step:
            self._save(self._checkpoints)
        elif self._outlives_sites:
            self._confirm_now()
        self._roster.hang_up()
        self._session.synchronize()

    def _report_losses(self, ahead: int) -> None:
        """Report the losses that have arrived, and wait for all but the newest `ahead` steps'."""
        waiting = self._unreported
        while len(waiting) > ahead or (waiting and all(x.done() for x in waiting[0][1].values())):
            step, arrivals = waiting[0]
            self.losses[step] = {name: loss.result().item() for name, loss in arrivals.items()}
            waiting.popleft()
            self._tell(StepDone(step, self.losses[step]))

    def _take_snapshot(self) -> None:
        """A failure spreads to all of a packed segment, so one element of each vouches for it."""
        snapshot = self._federation.snapshot()
        parts = [part for own in snapshot.parts.values() for part in own.values()]
        proofs = [fp.fetch(segment[:1]) for part in parts for segment in part.at_site]
        self._unconfirmed.append((snapshot, proofs))

    def _confirm(self, ahead: int) -> None:
        waiting = self._unconfirmed
        while len(waiting) > ahead or (waiting and all(each.done() for each in waiting[0][1])):
            for proof in waiting[0][1]:
                proof.result()
            self._confirmed = waiting.popleft()[0]

    def _confirm_now(self) -> Snapshot:
        self._take_snapshot()
        self._confirm(ahead=0)
        snapshot, self._confirmed = (
            self._confirmed,
            self._confirmed if self._outlives_sites else None,
        )
        assert snapshot
        return snapshot

    def _save(self, keeper: checkpoints.OnDisk | checkpoints.AtSites) -> None:
        keeper.write(self._confirm_now())
        self._saved_step = self.step

    def _leave_out_lost(self) -> bool:
        """Go back to the last confirmed round. False if no site is lost, or none is left."""
        causes: dict[str, str] = {}
        while lost := self._roster.lost_among(set(self.sites) - causes.keys()):
            causes |= lost
            remaining = [name for name in self.sites if name not in causes]
            self._roster.settle()
            try:
                self._confirm(ahead=0)
            except LOSSES:
                self._unconfirmed.clear()
            start = self._confirmed
            assert start
            if start.parts.keys().isdisjoint(remaining):
                return False
            try:
                self._go_on_from(start, remaining)
            except LOSSES:
                continue
            self._unreported = deque(each for each in self._unreported if each[0] <= start.step)
            self.losses = {step: own for step, own in self.losses.items() if step <= start.step}
            self._report_losses(ahead=0)
            for name, cause in sorted(causes.items()):
                self._tell(SiteLost(name, start.step, cause))
            return True
        return False

    def _take_back_returned(self) -> None:
        if len(self.sites) == len(self._sites) or not self._federation.is_between_rounds:
            return
        absent = [name for name in self._sites if name not in self.sites]
        if returned := self._roster.returned_among(absent):
            start = self._confirm_now()
            self._report_losses(ahead=0)
            try:
                self._go_on_from(start, [*self.sites, *returned])
            except LOSSES:
                # It has gone again. If another site has, the next attempt raises that.
                self._roster.settle()
                self._go_on_from(start, self.sites)
                return
            for name in returned:
                self._tell(SiteReturned(name, start.step))

    def _go_on_from(self, start: Snapshot | None, names: Iterable[str]) -> None:
        sites = [self._sites[name] for name in sorted(names)]
        self._is_torn = True
        self._federation = Federation(self._recipe, sites, self._batches, start)
        self._is_torn = False

    def _tell(self, event: Event) -> None:
        if not isinstance(event, StepDone):
            self.events.append(event)
            log.warning("%s", event)
        for listener in self._listeners:
            listener(event)

    def _check_whole(self) -> None:
        if self._is_torn:
            raise fp.OperationFailed(
                "a step was cut short, so the sites may disagree: make a new Trainer, which goes "
                "on from the last checkpoint"
            )

    def _keeper(
        self, checkpoint: str | os.PathLike[str] | None, where: str
    ) -> checkpoints.OnDisk | checkpoints.AtSites | None:
        if checkpoint is None:
            if where == "sites":
                raise ValueError("checkpoint_at='sites' needs a name: give it as checkpoint")
            return None
        recipe = self._recipe
        terms = dataclasses.asdict(recipe.settings) | _makeup(recipe)
        terms["records"] = {name: batches.records for name, batches in self._batches.items()}
        terms["batch sizes"] = {name: batches.size for name, batches in self._batches.items()}
        if where == "sites":
            return checkpoints.AtSites(os.fspath(checkpoint), terms, self._sites)
        return checkpoints.OnDisk(checkpoint, terms)


def _makeup(recipe: Recipe) -> checkpoints.Terms:
    """The kinds of model, optimizer and scheduler, from a trial on the CPU."""
    model = recipe.model
    optimizer = recipe.optimizer(model)
    scheduler = recipe.scheduler(optimizer) if recipe.scheduler else None
    tensors = (*model.named_parameters(), *model.named_buffers())
    return {
        "model": [f"{name} {t.dtype} {list(t.shape)} {t.requires_grad}" for name, t in tensors],
        "optimizer": type(optimizer).__name__,
        "scheduler": type(scheduler).__name__,
    }


def _check_makers(model: object, **functions: object) -> None:
    if not isinstance(model, nn.Module):
        raise TypeError(f"model is a {type(model).__name__}: give a torch.nn.Module")
    examples = {
        "loss": "lambda model, batch: F.cross_entropy(model(batch['scans']), batch['labels'])",
        "optimizer": "lambda model: torch.optim.AdamW(model.parameters())",
        "scheduler": "lambda optimizer: torch.optim.lr_scheduler.StepLR(optimizer, 1000)",
    }
    for name, function in functions.items():
        if not callable(function) or isinstance(function, type):
            raise TypeError(f"{name} must be a function, such as `{examples[name]}`")


def _chosen(
    session: "fp.Session", dataset: str | Mapping[str, str], sites: "Iterable[fp.Site | str] | None"
) -> "dict[str, fp.Site]":
    if sites is None:
        sites = dataset if isinstance(dataset, Mapping) else session.sites
    given = [sites] if isinstance(sites, str) else sites
    names = sorted({site if isinstance(site, str) else site.name for site in given})
    if not names or not session.sites.keys() >= set(names):
        raise ValueError(f"the sites are {names}: give one or more of {list(session.sites)}")
    return {name: session.sites[name] for name in names}


def _datasets(dataset: str | Mapping[str, str], sites: Iterable[str]) -> dict[str, str]:
    if isinstance(dataset, str):
        return dict.fromkeys(sites, dataset)
    if not isinstance(dataset, Mapping) or not all(isinstance(dataset.get(s), str) for s in sites):
        raise TypeError(f"dataset must be a name, or a dict with a name for each of {list(sites)}")
    return {site: dataset[site] for site in sites}
