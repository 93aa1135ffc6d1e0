"""The ready-made loop, as the researcher sees it."""

import functools
import os
import sys
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any, Generic, Literal, ParamSpec, TypeVar, cast

import msgspec
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

import farpoint as fp
from farpoint.training import (
    arguments,
    checkpoints,
    consensus,
    format_1_state,
    held_functions,
    independence,
    lineage,
    looks,
    private_steps,
    terms,
)
from farpoint.training.agreement import check_agreement
from farpoint.training.evaluation import Evaluation
from farpoint.training.events import Event, SiteLost, SiteReturned
from farpoint.training.federation import Federation
from farpoint.training.fingerprint import Fingerprint
from farpoint.training.journal import Look
from farpoint.training.kept_local import Choice, named_tensors, names_kept
from farpoint.training.learner import Recipe
from farpoint.training.link_watch import LinkBound, LinkWatch
from farpoint.training.metric_state import MetricState
from farpoint.training.opening import Opening
from farpoint.training.owned_generators import Draws
from farpoint.training.privacy import Spending
from farpoint.training.progress import progress_bar
from farpoint.training.reachable import Found
from farpoint.training.records import Pin, Records, Selection
from farpoint.training.replication import first_copy_on, part_as_in, with_hooks
from farpoint.training.reporting import Stopped
from farpoint.training.run import MODEL_CHANGED, Run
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
from farpoint.training.state import Snapshot
from farpoint.training.untouched import found_from, iterator_among, untouched

M = TypeVar("M", bound=nn.Module)
P = ParamSpec("P")
R = TypeVar("R")

_CPU = torch.device("cpu")
_METRIC_BOUND, _LOSS_BOUND = 1.0, 10.0


def _unwatched(method: Callable[P, R]) -> Callable[P, R]:
    """What a Trainer does for a report is no work of that report's."""

    @functools.wraps(method)
    def call(*args: P.args, **kwargs: P.kwargs) -> R:
        with fp.Witness.pausing():
            return method(*args, **kwargs)

    return call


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
        # Lets the named fields differ between sites in units, classes and the like. Empty, since
        # such a difference usually trains a wrong model. Name a field once you know that its
        # difference is harmless. The gain was not measured. No journal entry covers it.
        may_differ: Collection[str] = (),
        # Lets a run train under the private grant: digits reach 95.9% at one site, at epsilon 8.
        # Off, since it spends a budget that never comes back, and no clip suits every model. Give
        # it unless every site has granted aggregates. See journal/trainer-privacy.md.
        privacy: Privacy | None = None,
        batch_size: int | None = None,
        # Saves a site's memory, by an amount that was not measured. Off, since the passes add
        # operations and change what BatchNorm sees. Give it if a batch passes the quota. No journal
        # entry covers it.
        micro_batch_size: int | None = None,
        # Rounds of local steps: every 50 gave 742 steps/s against 40.9, at four sites and 40 ms.
        # Off, since they cost up to 5 points of accuracy at 50 steps. Raise it if links or delay
        # bound the run. See journal/trainer-failures.md and journal/coded-means.md.
        average_every: int = 1,
        # Sends 4, 7.9 or 31 times fewer bytes at 8, 4 or 1 bit. Off, since it changes what training
        # computes, and 1 bit lost up to 6.3 points. Give 4 when the Trainer says that a link bounds
        # the run. See journal/coded-means.md.
        average_bits: int | None = None,
        # At best halves a round's time. Off, since the mean is a round late, which cost up to 2.2
        # points. Turn it on only if a round's compute and its mean take about equally long. See
        # journal/coded-means.md.
        overlap_rounds: bool = False,
        # With Nesterov momentum and rounds of 50 steps in 4 bits, runs reached their accuracy 3.0
        # to 7.6 times sooner than with exact means. Off, since momentum multiplies the learning
        # rate, and diverged with 1 bit. Give it for such rounds. See journal/coded-means.md.
        outer_optimizer: OuterOptimizer | None = None,
        # Gives each site its own layers: FedBN reached 82.7% against 80.1% on one task
        # (docs/thin-links.md). Off, since there is then no one model. Use it if the sites' scans
        # differ in kind. See journal/coded-means.md for the task; no entry covers this setting
        # itself.
        keep_local: Choice | Collection[Choice] = (),
        # Hides the link: 148 steps/s at 6 against 22.5, at 80 ms. Off, since stale gradients raise
        # the loss, most of all AdamW's. Use the least that hides the round trip, for a small model.
        # See journal/averaging.md.
        delay: int = 0,
        weighting: Literal["records", "equal"] = "records",
        # Keeps a large gradient from spoiling a run; the gain was not measured. Off, since it
        # changes what training computes, and gradients cannot leave during the backward pass. Give
        # it if you would clip on one machine. See journal/overlap.md for what early gradients gain.
        max_grad_norm: float | None = None,
        seed: int = 0,
        # Lets a run go on after a crash. Off, since only you can name a place, and each one cost
        # ResNet-18 0.73 of a step at 100 Mbit/s. Give it for any run that you would not repeat. See
        # journal/background-checkpoints.md.
        checkpoint: str | os.PathLike[str] | None = None,
        # With "sites" no weights travel; the gain was not measured. Off, since resuming then needs
        # those sites' disks and your grants. Choose it for a large model on thin links. See
        # journal/background-checkpoints.md.
        checkpoint_at: Literal["researcher", "sites"] = "researcher",
        checkpoint_every: int = 1000,
        check_code: bool = True,
        # With "continue" training went on 0.9 to 1.1 s after a site died. Off, since the run then
        # uses fewer records, and its copies took 1.22 to 1.55 times a plain loop's memory and
        # lowered 40.9 steps/s to 37.0. Choose it for long runs at many sites. See
        # journal/trainer-failures.md.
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
        fp.Witness.Interval.end_any()
        self._sites = arguments.chosen_sites(session, dataset, sites)
        self._may_differ = [may_differ] if isinstance(may_differ, str) else list(may_differ)
        selections = arguments.selections(self._sites, dataset, rows, where)
        held_functions.check_not_read(model, loss)
        self._originals = held_functions.Originals(model, with_hooks(model))
        self._originals.check_not_read(loss, "loss")
        template = first_copy_on(model, _CPU)
        template = template if template.training else template.train()
        keeper = checkpoints.keeper_for(checkpoint, checkpoint_at, self._sites)
        start = keeper.read() if keeper else None
        if start and lineage.is_blank(start.step, start.notes):
            start = None
        if start:
            part_as_in(start.parts, template)
        spent = start.notes.get("spending") if start else None
        saved = start.notes["terms"] if start else {}
        is_earlier = not terms.marks_fields(saved)
        marks_fields = keeper is not None and not is_earlier
        self._recipe = Recipe(
            template, loss, optimizer, scheduler, settings, marks_fields, is_earlier
        )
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
        saving, self._loss_has_state = None, False
        if keeper:
            opening = Opening(self._recipe, where, datasets, start, self._found())
            opening.check(pins, keeper.title, is_strict=check_code)
            saving = Saving(keeper, checkpoint_every, opening.terms)
            self._loss_has_state = opening.loss_has_state()
        spending = self._spending(privacy, spent, list(datasets.values())) if privacy else None
        self._saving, self._has_said_spending = saving, False
        self._link_watch = LinkWatch(settings, checkpoint_every if keeper else None)
        self._run = Run(
            *(session, self._recipe, datasets, start, saving, spending),
            outlives_sites=outlives_sites,
            is_strict=check_code,
        )
        is_at_sites = isinstance(keeper, checkpoints.AtSites)
        room_bytes = looks.ROOM_BYTES_AT_SITES if is_at_sites else looks.ROOM_BYTES_IN_A_FILE
        self._looks = looks.Looks(
            self._run.timeline.journal.looks, room_bytes, keeper.shelf if keeper else None
        )
        self._has_fitted = False
        self._skipped_to = 0
        """The step to which a look before the first `fit` had to catch up."""

    @property
    def step(self) -> int:
        """How many steps have been taken. Before the first `fit`, that is the checkpoint's step."""
        self._run.script.has_asked_step = True
        return self._step

    @property
    def is_catching_up(self) -> bool:
        """Whether the script has yet to get to its checkpoint, and so repeats what it has done."""
        if resumption := self._run.resumption:
            resumption.is_known = True
        return resumption is not None

    @property
    def sites(self) -> list[str]:
        """Those that take part now."""
        if self._unbegun:
            return sorted(self._sites)
        return list(self._federation.names if self._run.resumption else self._run.timeline.names)

    @property
    def losses(self) -> dict[int, dict[str, float]]:
        """By step, then by site."""
        return self._run.timeline.losses

    @property
    def events(self) -> list[SiteLost | SiteReturned]:
        return self._run.recovery.events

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
        *,
        watch: Callable[[Event], None] | None = None,
    ) -> None:
        """Train until `steps` have been taken in all. Returns once every site has finished them.

        `report` is given each event in order, on this thread, and the next step waits for it. If it
        raises, training stops at that step, and the checkpoint is written. `watch` is given new
        events too, and nothing waits for it, so it must change nothing that training reads. With
        privacy, `steps` is by default all.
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
        if steps < self._skipped_to:
            raise fp.SetupError(
                f"a look at the model took this Trainer to step {self._skipped_to}, that of its "
                f"checkpoint, so it cannot repeat the fit to step {steps}: look after the fits"
            )
        if self._skipped_to and report and self._run.timeline.journal.has_reports():
            raise fp.SetupError(
                f"a look at the model took this Trainer to step {self._skipped_to}, that of its "
                "checkpoint, so its report cannot rebuild its state: look after the fits"
            )
        self._originals.check_not_edited()
        self._has_fitted, self._skipped_to = True, 0
        with fp.Witness.pausing():
            self._looks.shelve()
        with progress_bar(self._run.step, steps, progress) as show:

            def note(event: Event) -> None:
                show(event)
                if self._run.resumption or (self._saving and self._saving.is_under_way):
                    self._link_watch.restart()
                else:
                    self._link_watch.note_step(event.step, self._federation.members)
                if watch and not self._run.resumption:
                    self._federation.generators.put_away()
                    try:
                        watch(event)
                    except BaseException as reason:
                        raise Stopped(self._run.step, reason) from None

            self._link_watch.restart()
            self._run.fit(steps, report, note)
        self._originals.check_not_edited()

    @_unwatched
    def evaluate(
        self,
        metric: Metric | None = None,
        dataset: str | Mapping[str, str] | None = None,
        # Measures each site with its own buffers; the gain was not measured. Off, since that is not
        # the model that `model()` gives. Turn it on if each site will use its own statistics. See
        # journal/trainer-evaluated-model.md.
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
        self._originals.check_not_edited()
        self._originals.check_not_read(metric, "metric")
        names = dict(dataset) if isinstance(dataset, Mapping) else dataset
        call = f"evaluate{names, looks.rows_text(rows), local_statistics, bound}"
        functions = {"metric": metric, "summary": summary, "where": where}
        call += str([name for name, each in functions.items() if each])
        is_given = self._run.timeline.is_given
        code = Fingerprint(nn.Identity(), is_given, **functions) if self._saving else None
        look = self._look(call, code.at_start() if code else {})
        is_paid = self._recipe.settings.privacy is not None
        draws = Draws(found_from(functions), self._found()) if code else Draws([], [])
        if (saved := self._recalled(look, draws, is_paid=is_paid)) is not None:
            answers: dict[str, Any] = msgspec.msgpack.decode(saved)
            return answers

        def measure() -> dict[str, Any]:
            in_full = is_paid or self._loss_has_state
            federation = self._to_look_at(in_full=in_full)
            datasets = self._to_evaluate(dataset, rows, where)
            try:
                return self._measured(
                    federation, datasets, metric, summary, bound, local_statistics
                )
            except fp.FarpointError:
                # One cause fails many operations. The session must not raise the rest at a fit.
                self._run.roster.settle((fp.FarpointError,))
                raise

        state = MetricState(functions) if code and not is_paid else None
        answers = self._run.looking(measure)
        if code and not self._run.resumption:
            look.code, look.result = looks.code_of(code), looks.encoded_numbers(answers)
            look.draws, look.changed = draws.made(), state.changed() if state else None
            look.edits = self._run.script.edits_so_far(None)
            self._looks.keep(look)
            if is_paid:
                # So that a script which is run again does not pay again.
                self._run.save()
        return answers

    @_unwatched
    def model(self, site: "fp.Site | str | None" = None) -> M:
        """The sites' common model, on the CPU and in evaluation mode.

        What is kept local is that site's own if one is given, and otherwise the sites' mean.
        """
        name = site.name if isinstance(site, fp.Site) else site
        if name is not None and name not in self.sites:
            raise ValueError(f"site is {name!r}: give one of {self.sites}")
        look = self._look(f"model({name!r})", {})
        model: Any
        if (saved := self._recalled(look, Draws([], []), is_paid=False)) is not None:
            model = looks.decoded_model(saved, self._federation.members[0])
        else:
            model = self._fetched(name)
            if self._saving and not self._run.resumption:
                look.result = looks.encoded_model(model)
                self._looks.keep_model(look)
                if self._run.script.reporter.step is not None:
                    self._looks.shelve()
        return cast(M, model)

    @property
    def _federation(self) -> Federation:
        return self._run.federation

    @property
    def _unbegun(self) -> Snapshot | None:
        """The checkpoint, until a `fit` begins to catch up with it."""
        resumption = self._run.resumption
        return resumption.start if resumption and not resumption.has_begun else None

    @property
    def _step(self) -> int:
        return start.step if (start := self._unbegun) else self._run.step

    def _fetched(self, site: str | None) -> Any:
        federation = self._to_look_at(in_full=False)
        local = self._recipe.settings.keep_local if site else ()
        return consensus.fetched(federation, local, federation.names.index(site) if site else 0)

    def _look(self, call: str, code: dict[str, str]) -> Look:
        is_first = self._saving and not self._has_fitted and not self._step
        look = Look(self._step, call, code, looks.calling_line() if is_first else "")
        if self._saving:
            look.edits = self._run.script.edits_so_far(self._run.resumption)
            look.place = looks.calling_place()
        return look

    def _recalled(self, look: Look, draws: Draws, *, is_paid: bool) -> bytes | None:
        """What the checkpoint's run was given. None if the sites are to be asked."""
        resumption = self._run.resumption
        if self._unbegun and not self._run.script.has_asked_step:
            # The very line that measured the untrained model does so again.
            first = Look(0, look.call, look.code, looks.calling_line())
            if resumption and (saved := self._looks.recall(first, draws, again=False)):
                if result := self._looks.result_of(saved):
                    resumption.check_stateless(saved)
                    draws.repeat(saved.draws)
                    return result
                raise resumption.lack_of(first, is_known=True)
        if not resumption or self._unbegun:
            saved = self._looks.recall(look, draws, again=False) if is_paid else None
            draws.repeat(saved.draws if saved and saved.result else {})
            return saved.result if saved else None
        saved = self._looks.recall(look, draws, again=not is_paid, may_skip=resumption.is_known)
        if saved and saved.changed and resumption.is_at_end:
            return None
        if saved and (result := self._looks.result_of(saved)):
            resumption.check_stateless(saved)
            draws.repeat(saved.draws)
            return result
        if resumption.is_at_end:
            return None
        raise resumption.lack_of(look, is_known=saved is not None)

    def _to_look_at(self, *, in_full: bool) -> Federation:
        """Before the first `fit`, a checkpoint's tensors serve, unless Python's state matters."""
        if start := self._unbegun:
            of_format_1 = any(format_1_state.OF_MODEL in own for own in start.parts.values())
            if not (in_full or start.notes.get(MODEL_CHANGED, of_format_1)):
                return looks.view_of(start, self._run.timeline)
            self._run.catch_up_to(start.step)
            self._skipped_to = start.step
        return self._run.to_look_at()

    def _measured(
        self,
        federation: Federation,
        datasets: list[Records],
        metric: Metric | None,
        summary: Callable[[Any], Any] | None,
        bound: float | None,
        local_statistics: bool,
    ) -> dict[str, Any]:
        recipe, settings, found = self._recipe, self._recipe.settings, self._found()
        if metric is None and (path := iterator_among(found)):
            raise ValueError(
                f"{path} is an iterator, so evaluating with loss would change training: give "
                "evaluate a metric"
            )
        if settings.privacy:
            bound = (_METRIC_BOUND if metric else _LOSS_BOUND) if bound is None else bound
            check_positive("bound", bound)
            if summary:
                raise ValueError("with privacy no value for each record is kept: leave summary out")
            with untouched(found):
                independence.check_metric(metric or recipe.loss, recipe.model, datasets[0])
        metric = metric or recipe.loss
        models = consensus.for_evaluation(
            federation, settings.keep_local, local_statistics=local_statistics
        )
        if bound is None or not settings.privacy:
            settle = self._run.roster.settle
            evaluation = Evaluation(metric, summary, recipe.model, settings, settle)
            with untouched(found), self._run.timeline.keeping_tensors():
                return evaluation.run(models, datasets)
        noise = self._run.pay_for_evaluation(datasets)
        with untouched(found):
            return private_steps.noised_means(
                metric, models, datasets, bound=bound, noise=noise, seed=settings.seed
            )

    def _found(self) -> list[Found]:
        recipe = self._recipe
        roots = {"loss": recipe.loss, "scheduler": recipe.scheduler, "model": recipe.model}
        weights = {id(each) for _, each in named_tensors(recipe.model)}
        return [each for each in found_from(roots) if id(each.value) not in weights]

    def _spending(self, privacy: Privacy, spent: Any, datasets: list[Records]) -> Spending:
        recipe = self._recipe
        independence.check_layers(recipe.model)
        with untouched(self._found()):
            independence.check_loss(recipe.loss, recipe.model, datasets[0])
        if spent:
            return Spending.from_notes(privacy, spent)
        # Only now, so that a run which an earlier release began and paid for goes on as it was.
        with untouched(self._found()):
            independence.check_scale(recipe.loss, recipe.model, datasets[0])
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
