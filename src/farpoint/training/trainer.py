"""The ready-made loop, as the researcher sees it."""

import json
import os
import sys
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any, Generic, Literal, TypeVar

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

import farpoint as fp
from farpoint.training import (
    arguments,
    checkpoints,
    consensus,
    independence,
    lineage,
    private_steps,
    terms,
)
from farpoint.training.agreement import check_agreement
from farpoint.training.evaluation import Evaluation
from farpoint.training.events import Event, SiteLost, SiteReturned
from farpoint.training.federation import Federation
from farpoint.training.fingerprint import Fingerprint
from farpoint.training.kept_local import Choice, names_kept
from farpoint.training.learner import Recipe
from farpoint.training.link_watch import LinkBound, LinkWatch
from farpoint.training.own_state.of_run import RunState
from farpoint.training.privacy import Spending
from farpoint.training.progress import progress_bar
from farpoint.training.records import Pin, Records, Selection
from farpoint.training.replication import copy_on
from farpoint.training.run import Run
from farpoint.training.saving import Saving
from farpoint.training.settings import (
    Batch,
    Loss,
    Metric,
    OuterOptimizer,
    Privacy,
    Rows,
    Settings,
    check_choice,
    check_count,
    check_positive,
)
from farpoint.training.side_by_side import at_each

M = TypeVar("M", bound=nn.Module)

_CPU = torch.device("cpu")
_METRIC_BOUND, _LOSS_BOUND = 1.0, 10.0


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
        rows: Rows | Mapping[str, Rows] | None = None,
        where: Callable[[Batch], Tensor] | None = None,
        may_differ: Collection[str] = (),
        privacy: Privacy | None = None,
        batch_size: int | None = None,
        micro_batch_size: int | None = None,
        average_every: int = 1,
        average_bits: int | None = None,
        overlap_rounds: bool = False,
        outer_optimizer: OuterOptimizer | None = None,
        keep_local: Choice | Collection[Choice] = (),
        delay: int = 0,
        weighting: Literal["records", "equal"] = "records",
        max_grad_norm: float | None = None,
        seed: int = 0,
        checkpoint: str | os.PathLike[str] | None = None,
        checkpoint_at: Literal["researcher", "sites"] = "researcher",
        checkpoint_every: int = 1000,
        check_code: bool = True,
        on_site_loss: Literal["raise", "continue"] = "raise",
    ) -> None:
        arguments.check_makers(model, loss=loss, optimizer=optimizer, scheduler=scheduler or loss)
        settings = Settings(
            batch_size,
            micro_batch_size,
            average_every,
            delay,
            weighting,
            max_grad_norm,
            seed,
            privacy,
            average_bits,
            overlap_rounds,
            outer_optimizer,
            names_kept(model, keep_local),
        )
        check_choice("checkpoint_at", checkpoint_at, "researcher", "sites")
        check_choice("on_site_loss", on_site_loss, "raise", "continue")
        check_count("checkpoint_every", checkpoint_every, least=1)
        self._sites = arguments.chosen_sites(session, dataset, sites)
        self._may_differ = [may_differ] if isinstance(may_differ, str) else list(may_differ)
        selections = arguments.selections(self._sites, dataset, rows, where)
        template = copy_on(model, _CPU)
        template = template if template.training else template.train()
        functions = {"loss": loss, "scheduler": scheduler}
        own = RunState(
            functions, template, self._sites, is_strict=check_code, repeats_steps=not privacy
        )
        self._recipe = Recipe(template, loss, optimizer, scheduler, settings, own)
        keeper = checkpoints.keeper_for(checkpoint, checkpoint_at, self._sites)
        start = keeper.read() if keeper else None
        if start and lineage.is_blank(start.step, start.notes):
            start = None
        spent = start.notes.get("spending") if start else None
        saved = start.notes["terms"] if start else {}
        pins = terms.pins_in(saved, selections)
        datasets = self._open(selections, pins)
        outlives_sites = on_site_loss == "continue"
        if (keeper or outlives_sites) and any(
            each.condition and each.condition.draws for each in datasets.values()
        ):
            raise ValueError(
                "where draws random numbers at the site, so a run that resumes or takes a site "
                "back would get other records: draw them here with a seed, and give them as rows"
            )
        check_agreement(datasets.values(), self._may_differ)
        own.shared.accept_edits()
        saving = None
        if keeper:
            code = Fingerprint(template, loss=loss, scheduler=scheduler, where=where)
            with own.shared.untouched():
                run_terms = terms.terms_of(self._recipe, datasets, saved)
            saving = Saving(
                keeper, checkpoint_every, lambda: run_terms | {terms.CODE: code.lasting()}
            )
            # Now, so that a term which cannot be written costs no training.
            json.dumps(run_terms)
            if start:
                compared = {terms.CODE: code.at_start()} if check_code else {terms.CONDITION: {}}
                terms.check_same(saved, run_terms | compared, datasets, keeper.title)
                terms.check_same_records(pins, datasets, is_strict=check_code)
        spending = self._spending(privacy, spent, list(datasets.values())) if privacy else None
        self._saving, self._has_said_spending = saving, False
        self._link_watch = LinkWatch(settings, checkpoint_every if keeper else None)
        self._run = Run(
            session, self._recipe, datasets, start, saving, spending, outlives_sites=outlives_sites
        )

    @property
    def step(self) -> int:
        """How many steps have been taken, in this process and before its checkpoint."""
        return self._federation.step

    @property
    def sites(self) -> list[str]:
        """Those that take part now."""
        return list(self._federation.names)

    @property
    def losses(self) -> dict[int, dict[str, float]]:
        """By step, then by site."""
        return self._run.timeline.losses

    @property
    def events(self) -> list[SiteLost | SiteReturned]:
        return self._run.events

    @property
    def link_bound(self) -> LinkBound | None:
        """What was logged, if training was found to be bound by a site's link."""
        return self._link_watch.found

    @property
    def spending(self) -> Spending | None:
        """With privacy: what the run will spend, in how many steps, and what it has spent."""
        return self._run.spending

    def fit(
        self,
        steps: int | None = None,
        report: Callable[[Event], None] | None = None,
        progress: bool = True,
    ) -> None:
        """Train until `steps` have been taken in all. Returns once every site has finished them.

        `report` is given each event in order, on this thread. If it raises, training stops at that
        event's step, and the checkpoint is written. With privacy, `steps` is by default all.
        """
        spending = self.spending
        steps = spending.steps if spending and steps is None else steps
        check_count("steps", steps, least=0)
        assert steps is not None
        if spending and steps > spending.steps:
            raise fp.ReleaseRefused(f"{steps} steps are more than the budget covers: {spending}")
        if spending and progress and not self._has_said_spending:
            print(f"Privacy: {spending}.", file=sys.stderr)
            self._has_said_spending = True
        with progress_bar(self.step, steps, progress) as show:

            def watch(event: Event) -> None:
                show(event)
                if self._saving and self._saving.is_under_way:
                    self._link_watch.restart()
                else:
                    self._link_watch.note_step(event.step, self._federation.members)

            self._link_watch.restart()
            self._run.fit(steps, report, watch)

    def evaluate(
        self,
        metric: Metric | None = None,
        dataset: str | Mapping[str, str] | None = None,
        local_statistics: bool = False,
        *,
        rows: Rows | Mapping[str, Rows] | None = None,
        where: Callable[[Batch], Tensor] | None = None,
        summary: Callable[[Any], Tensor | Mapping[str, Tensor]] | None = None,
        bound: float | None = None,
    ) -> dict[str, Any]:
        """For each site, `metric(model, batch)`, by default the loss, on all records as one batch.

        With a `summary`, the metric gives a value for each record, and the result is the summary of
        them all. The records are by default those of training. The model is that of `model()`, but
        with each site's own of what is kept local, and with `local_statistics` of all buffers.

        With privacy, the result is the noised mean of each record's value, cut to ±`bound`.
        """
        federation = self._run.as_reported()
        datasets = self._to_evaluate(dataset, rows, where)
        if metric is None and not self._recipe.own_state.shared.can_go_back:
            raise ValueError(
                "loss draws from an iterator, so evaluating with it would change training: give "
                "evaluate a metric"
            )
        untouched = self._recipe.own_state.shared.untouched
        recipe, settle = self._recipe, self._run.roster.settle
        if recipe.settings.privacy:
            bound = (_METRIC_BOUND if metric else _LOSS_BOUND) if bound is None else bound
            check_positive("bound", bound)
            if summary:
                raise ValueError("with privacy no value for each record is kept: leave summary out")
            with untouched():
                independence.check_metric(metric or recipe.loss, recipe.model, datasets[0])
        metric = metric or recipe.loss
        try:
            models = consensus.for_evaluation(
                federation, recipe.settings.keep_local, local_statistics=local_statistics
            )
            if bound is None or not recipe.settings.privacy:
                evaluation = Evaluation(metric, summary, recipe.model, recipe.settings, settle)
                with untouched():
                    return evaluation.run(models, datasets)
            noise = self._run.pay_for_evaluation(datasets)
            with untouched():
                return private_steps.noised_means(
                    metric, models, datasets, bound=bound, noise=noise, seed=recipe.settings.seed
                )
        except fp.FarpointError:
            # One cause fails many operations. The session must not raise the rest at a later fit.
            settle((fp.FarpointError,))
            raise

    def model(self, site: "fp.Site | str | None" = None) -> M:
        """The sites' common model, on the CPU and in evaluation mode.

        What is kept local is that site's own if one is given, and otherwise the sites' mean.
        """
        federation = self._run.as_reported()
        name = site.name if isinstance(site, fp.Site) else site
        if name is not None and name not in federation.names:
            raise ValueError(f"site is {name!r}: give one of {federation.names}")
        kept = self._recipe.settings.keep_local if name else ()
        model: M = consensus.fetched(federation, kept, federation.names.index(name) if name else 0)
        return model

    @property
    def _federation(self) -> Federation:
        return self._run.federation

    def _spending(self, privacy: Privacy, spent: Any, datasets: list[Records]) -> Spending:
        recipe = self._recipe
        independence.check_layers(recipe.model)
        with recipe.own_state.shared.untouched():
            independence.check_loss(recipe.loss, recipe.model, datasets[0])
        if spent:
            return Spending.from_notes(privacy, spent)
        spending = private_steps.planned_spending(recipe.settings, datasets)
        private_steps.check_budgets(datasets, spending.whole_cost, "this run")
        return spending

    def _open(
        self, selections: Mapping[str, Selection], pins: Mapping[str, Pin]
    ) -> dict[str, Records]:
        is_private = self._recipe.settings.privacy is not None

        def open_at(site: str) -> Records:
            return Records(
                self._sites[site], selections[site], pins.get(site), is_private=is_private
            )

        return at_each(selections, open_at)

    def _to_evaluate(
        self,
        dataset: str | Mapping[str, str] | None,
        rows: Rows | Mapping[str, Rows] | None,
        where: Callable[[Batch], Tensor] | None,
    ) -> list[Records]:
        trained = {site: self._run.timeline.datasets[site] for site in self.sites}
        if dataset is None and rows is None and where is None:
            return list(trained.values())
        names = {site: each.selection.dataset for site, each in trained.items()}
        selections = arguments.selections(
            trained, names if dataset is None else dataset, rows, where
        )
        # Held-out rows are numbered as the training rows are, whatever was withdrawn since.
        pins = {
            site: each.pin
            for site, each in trained.items()
            if selections[site].dataset == names[site] and (dataset is None or rows is not None)
        }
        datasets = list(self._open(selections, pins).values())
        for each in datasets:
            if pins.get(each.site.name, each.pin) != each.pin:
                raise fp.ObjectLost(f"{each.title} was imported again, so its rows have changed")
        check_agreement([*trained.values(), *datasets], self._may_differ)
        return datasets
