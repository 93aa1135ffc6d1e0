"""A run's own state: one part that all sites' steps share, and one for each site's model."""

import dataclasses
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import torch
from torch import nn

import farpoint as fp
from farpoint.training.own_state import portable
from farpoint.training.own_state.search import is_left_to_trainer
from farpoint.training.own_state.tracking import Captured, OwnState
from farpoint.training.state import Frozen, Snapshot

_SHARED, _OF_MODEL = "state of loss", "state of model"
"""The names of a checkpoint's parts."""
_CPU = torch.device("cpu")


class _Resumption(NamedTuple):
    step: int
    was_fit_over: bool
    state: Captured


class RunState:
    def __init__(
        self,
        functions: Mapping[str, Any],
        model: nn.Module,
        sites: "Mapping[str, fp.Site]",
        *,
        is_strict: bool,
        repeats_steps: bool,
    ) -> None:
        """The model leads to the globals and classes that its copies share.

        A private run repeats no step: a pass that it begins again is another, with new noise.
        """
        names = {site.device: name for name, site in sites.items()}
        never_run = [*model.modules(), *model.parameters(), *_buffers_of(model)]
        self.shared = OwnState({**functions, "model": model}, never_run, names)
        self._of_models: dict[str, OwnState] = {}
        self._is_strict, self._repeats_steps = is_strict, repeats_steps
        self._resumed: _Resumption | None = None
        self._of_report: OwnState | None = None
        self._is_read_by_report = False

    @property
    def can_go_back(self) -> bool:
        states = (self.shared, *self._of_models.values())
        return self._repeats_steps and all(each.can_go_back for each in states)

    def note_report(self, report: Any) -> None:
        roots, sites = {"report": report}, self.shared.sites
        self._of_report = OwnState(roots, (), sites, goes_back=False) if report else None
        named = self._of_report.objects if self._of_report else ()
        self._is_read_by_report = any(map(is_left_to_trainer, named))

    def must_await_report(self) -> bool:
        """If steps cannot be taken again, or have changed something that `report` can name."""
        if self._of_report and not self._is_read_by_report:
            self._is_read_by_report = self._of_report.sees(self.shared.note_changes())
        return self._is_read_by_report or not self.can_go_back

    def capture(self) -> dict[str, Captured]:
        states = {_SHARED: self.shared, **self._of_models}
        return {name: each.capture() for name, each in states.items()}

    def note_resumption(self, step: int, target: int) -> None:
        """`target` is what the `fit` that wrote the checkpoint was to reach."""
        self._resumed = _Resumption(step, step == target, self.shared.capture())

    def accept_edits(self, target: int) -> bool:
        """Whether the script has changed anything since the last `fit`.

        A script that resumes makes the edits of its earlier fits again. Once it gets to the fit
        that wrote the checkpoint, what the run itself had changed is put back.
        """
        is_edited = self.shared.accept_edits()
        if (resumed := self._resumed) and target >= resumed.step:
            self._resumed = None
            if not (resumed.was_fit_over and target > resumed.step) and resumed.state.changes:
                self.shared.go_back(resumed.state)
                return True
        return is_edited

    def note_end_of_fit(self) -> None:
        self._of_report = None
        self.shared.note_changes()
        portable.left_by_runs.update(self.shared.numbers())

    def leave_out(self, trained: Mapping[str, Iterable[Any]]) -> None:
        """Each site's parameters that have begun to train."""
        for name, parameters in trained.items():
            self._of_models[name].skip(parameters)

    def forget_models(self) -> None:
        self._of_models = {}

    def go_back(self, start: Snapshot | None) -> None:
        """The shared part. It comes first, since a schedule reads it when it is made."""
        if start and not start.own:
            self._restore(self.shared, next(iter(start.parts.values())).get(_SHARED), None)
        elif self._repeats_steps:
            self.shared.go_back(start.own[_SHARED] if start else None)

    def go_on_from(self, start: Snapshot | None, learners: Mapping[str, Any]) -> None:
        """The learners are new. A site that `start` lacks copies the first that it has."""
        self._of_models = {name: self._of_model(each) for name, each in learners.items()}
        if start is None:
            return
        first = next(name for name in learners if name in start.parts)
        for name, state in self._of_models.items():
            device = learners[name].device
            if name in start.own:
                state.go_back(start.own[name])
            elif start.own:
                entries = portable.encoded(start.own[first], state.sites, learners)
                portable.restore(state, entries, device, is_strict=False)
            else:
                parts = start.parts.get(name, start.parts[first])
                self._restore(state, parts.get(_OF_MODEL), device)
        if start.parts.keys() - learners.keys():
            for name, state in {_SHARED: self.shared, **self._of_models}.items():
                if name in start.own:
                    state.mend(start.own[name])

    def for_checkpoint(self, snapshot: Snapshot) -> Snapshot:
        """With the state as further parts. The snapshot must be of the present step."""
        frozen = {
            name: Frozen.of(entries)
            for name, captured in snapshot.own.items()
            if (entries := portable.encoded(captured, self.shared.sites, snapshot.parts))
        }
        parts = {}
        for site, own in snapshot.parts.items():
            names = {_SHARED: _SHARED, _OF_MODEL: site}
            parts[site] = own | {part: frozen[x] for part, x in names.items() if x in frozen}
        return dataclasses.replace(snapshot, parts=parts)

    def _of_model(self, learner: Any) -> OwnState:
        model = learner.model
        skipped = [*learner.trained, *_buffers_of(model), *self.shared.objects]
        return OwnState({"model": model}, skipped, self.shared.sites, goes_back=False)

    def _restore(self, state: OwnState, part: Frozen | None, home: torch.device | None) -> None:
        if part:
            portable.restore(state, part.thawed(_CPU), home, is_strict=self._is_strict)


def _buffers_of(model: nn.Module) -> list[Any]:
    """With the dictionaries that hold them."""
    return [*model.buffers(), *(module._buffers for module in model.modules())]
