"""Training at a fixed set of sites. When the set changes, a new one goes on from a snapshot."""

import functools
from collections import deque
from collections.abc import Collection, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import AbstractContextManager
from typing import Any

import torch
import xxhash
from torch import Tensor, nn
from torch.optim import Optimizer

import farpoint as fp
from farpoint.training import packing, refusals, steps
from farpoint.training.averaging import Weights
from farpoint.training.batches import Batches
from farpoint.training.digests import equal_to_first
from farpoint.training.generators import SiteGenerators, derived_seed
from farpoint.training.inner_training import InnerTraining
from farpoint.training.kept_local import named_tensors
from farpoint.training.learner import LOSS, Recipe, is_stock
from farpoint.training.member import Member
from farpoint.training.private_steps import PrivateLearner
from farpoint.training.records import Records
from farpoint.training.round_means import COMMON_PART, OWN_PART, GradientMeans, round_means
from farpoint.training.state import Frozen, Snapshot
from farpoint.training.unfreezing import Unfreezing, too_late

_STATISTICS = ("running_mean", "running_var")
_PARTS_OF_ROUNDS = ("generator", "underway", "unfrozen", COMMON_PART, OWN_PART)
_PACKED_ELEMENTS_MAX = 1 << 16


class Federation:
    def __init__(
        self,
        recipe: Recipe,
        members: Sequence[Member],
        datasets: Sequence[Records],
        start: Snapshot | None,
        witness: fp.Witness,
        steps_per_pass: int | None,
    ) -> None:
        """The members have their state. `steps_per_pass` is for a private run."""
        settings = self._settings = recipe.settings
        self.step = start.step if start else 0
        self._given_nan = recipe.names_with_nan
        self.paid_until = 0
        """With privacy: the step at which the pass that is under way ends."""
        self.members, self._witness, self._is_dry = list(members), witness, witness.is_dry
        for member, own in zip(members, datasets, strict=True):
            member.begin(own.source)
        self.names = [each.site.name for each in datasets]
        self._unfreezing = Unfreezing(member.frozen for member in self.members)
        self._batches = [
            Batches(each, settings.seed, steps_per_pass, each.count)
            if steps_per_pass
            else Batches.of_size(each, settings.seed, settings.batch_size)
            for each in datasets
        ]
        records = [each.count for each in datasets]
        self.weights: Weights = None
        if settings.weighting == "records" and len(set(records)) > 1:
            self.weights = [count / sum(records) for count in records]
        self._underway: deque[steps.Underway] = deque()
        sites = [] if self._is_dry else [each.site for each in datasets]
        self.generators = SiteGenerators(
            {site: derived_seed(settings.seed, site.name, "step", self.step) for site in sites}
        )
        self.round_means = round_means(
            [member.averaged for member in self.members],
            settings.average_every,
            self.weights,
            settings.average_bits,
            settings.overlap_rounds,
            settings.outer_optimizer and functools.partial(self._outer_for, iter(self.members)),
            of_gradients=settings.averages_gradients,
        )
        self.round_means.steps = self.step
        if start:
            self._load(start)
        learners = [member.learner for member in self.members]
        self._ignores_global_hooks = recipe.ignores_global_hooks
        self._inner_training = InnerTraining(recipe.loss, learners)
        self._local_step = fp.plan(functools.partial(steps.local_step, learners))
        everyone = (learners, self.weights)
        self._shared_step = fp.plan(functools.partial(steps.shared_step, *everyone))
        self._delayed_step = fp.plan(functools.partial(steps.delayed_step, *everyone))
        self._plans: list[Any] = [self._local_step, self._shared_step, self._delayed_step]
        if isinstance(self.round_means, GradientMeans):
            trained = set(map(id, learners[0].trained))
            places = [place for place, each in enumerate(learners[0].held) if id(each) in trained]
            coded = (learners, self.round_means.coders, places, self.weights)
            self._coded_step = fp.plan(functools.partial(steps.coded_step, *coded))
            self._plans.append(self._coded_step)

    @property
    def is_between_rounds(self) -> bool:
        return self.step % self._settings.average_every == 0

    @property
    def _has_equal_parameters(self) -> bool:
        """Apart from those that are kept local."""
        return self.is_between_rounds and not self._settings.overlap_rounds

    def release(self) -> None:
        """Free its recordings now, for its successor. Plans keep it alive in cycles."""
        for plan in self._plans:
            plan.reset()

    def set_noise(self, clip: float, noise: float) -> None:
        for member in self.members:
            assert isinstance(member.learner, PrivateLearner)
            member.learner.clip, member.learner.noise = clip, noise

    def advance(self, past: fp.Witness.Account | None = None) -> list[Tensor]:
        """Issue one step, and give each site's loss. `past` is for a dry one."""
        with self._drawing():
            losses = self._differentiate_and_descend(past)
            self._finish_step()
        return losses

    def pass_over(self) -> None:
        """Count a dry step whose Python cannot be run."""
        self.step = self.round_means.steps = self.step + 1

    def settings_digest(self) -> int:
        return xxhash.xxh3_64_intdigest(repr([member.groups() for member in self.members]).encode())

    def moments_digest(self) -> int:
        """Of which entries there are, and the values of those in this process, such as counts."""
        states = [member.learner.optimizer.state for member in self.members]
        forms = [
            [(key, value.tolist() if _is_local(value) else None) for key, value in own.items()]
            for member, state in zip(self.members, states, strict=True)
            for own in (state.get(each, {}) for each in member.learner.held)
        ]
        return xxhash.xxh3_64_intdigest(repr(forms).encode())

    def outer_settings_digest(self) -> int:
        groups = [x for each in self.members if each.outer for x in each.outer[0].param_groups]
        return xxhash.xxh3_64_intdigest(repr([each | {"params": 0} for each in groups]).encode())

    def _differentiate_and_descend(self, past: fp.Witness.Account | None) -> list[Tensor]:
        settings, learners = self._settings, [member.learner for member in self.members]
        for learner in learners:
            learner.is_stock = is_stock(
                learner.optimizer, ignores_global_hooks=self._ignores_global_hooks
            )
            learner.drop_stray_gradients()
        # A skipped call may have other numbers in its update, which only the groups must explain.
        may_skip = all(learner.is_stock for learner in learners)
        may_skip &= not self._inner_training.is_found
        skips = sum(plan.skips for plan in self._plans)
        call = functools.partial(self._witness.call, past=past, may_skip=may_skip)
        rows = [each.at(self.step) for each in self._batches]
        losses: list[Tensor]
        if settings.delay:
            due = self._underway.popleft() if len(self._underway) >= settings.delay else None
            losses, sent = call(self._delayed_step, rows, due)
            self._underway.append(sent)
        elif isinstance(self.round_means, GradientMeans):
            losses = self.round_means.step_with(functools.partial(call, self._coded_step), rows)
        else:
            plan = self._shared_step if settings.averages_gradients else self._local_step
            losses = call(plan, rows)
        self._inner_training.note_call(is_skipped=skips < sum(plan.skips for plan in self._plans))
        return losses

    def _finish_step(self) -> None:
        settings = self._settings
        if names := self._unfreezing.newly_unfrozen():
            self._take_unfrozen(names)
        for member in self.members:
            if member.scheduler and self.step >= settings.delay:
                member.scheduler.step()
        self.step += 1
        if not settings.averages_gradients and (settings.outer_optimizer or not self._is_dry):
            self.round_means.step()

    def _take_unfrozen(self, names: list[str]) -> None:
        settings = self._settings
        has_layout = settings.average_bits or settings.overlap_rounds or settings.outer_optimizer
        if has_layout and (late := [name for name in names if name not in settings.keep_local]):
            raise fp.OperationFailed(too_late(late[0]))
        taken = self._unfreezing.take(names)
        for member, parameters in zip(self.members, taken, strict=True):
            member.add_trained(parameters)

    def check_optimizers(self) -> None:
        if any(member.learner.holds_others for member in self.members):
            raise fp.OperationFailed(
                "an optimizer's parameters have changed: give it all of them when it is made, and "
                "freeze with `requires_grad_(False)` those that are not to train yet"
            )

    def check_alike(self, newcomers: Collection[str]) -> None:
        """Where no round sets weights to their mean, a newcomer that differs does so for good."""
        is_open = self._settings.averages_gradients or self._settings.outer_optimizer
        late = [name in newcomers for name in self.names]
        if not (is_open and self._has_equal_parameters and any(late)) or len(late) < 2:
            return
        members = sorted(self.members, key=lambda each: each.site.name in newcomers)
        (answers,) = equal_to_first([[each.averaged for each in members]])
        others = [x.site.name for x, is_equal in zip(members, answers, strict=True) if not is_equal]
        # If the others differ too, the researcher's code treats each site otherwise.
        if others and all(name in newcomers for name in others):
            raise fp.OperationFailed(
                f"{others[0]} has other weights than the rest since it joined. It copied only the "
                "`state_dict` of the optimizers, so keep all their state there, and give the new "
                "one your script's edits too. Or leave that site out of `sites`"
            )

    def states(self) -> dict[str, dict[str, Any]]:
        """By site, then by the part's name. They share their tensors with training."""
        underway = [(each.is_used, each.means(self.weights)) for each in self._underway]
        states, of_rounds = {}, self.round_means.states()
        for number, member in enumerate(self.members):
            state = member.state()
            state["generator"] = None if self._is_dry else self.generators.state(member.site)
            state["underway"] = [(is_used, means[number]) for is_used, means in underway]
            state["unfrozen"] = list(self._unfreezing.unfrozen)
            states[member.site.name] = state | of_rounds[number]
        return states

    @torch.no_grad()
    def finiteness(self) -> list[tuple[str, Future[Tensor]]]:
        """Whether all that training has computed is finite, in parts, each with its site."""
        answers = []
        for number, member in enumerate(self.members):
            tensors = [*member.kept, *_statistics(member.learner.model)]
            # What is equal at every site is looked at once.
            if number == 0 or not self._has_equal_parameters:
                tensors += member.averaged
                for each in self._underway:
                    tensors += [term for terms in each.terms[number] for term in terms]
            answers += [(member.site.name, answer) for answer in _finiteness(tensors)]
            answers += [(member.site.name, _has_no_nan(x)) for x in self._side_effects(member)]
        return answers

    def _side_effects(self, member: Member) -> list[Tensor]:
        """The other buffers and frozen parameters that steps have written or replaced."""
        model = member.learner.model
        checked = set(map(id, [*member.learner.trained, *_statistics(model)]))
        return [
            each
            for name, each in named_tensors(model)
            if id(each) not in checked and name not in self._given_nan
            if each.is_floating_point() and each.numel() and not each.is_cpu
            if (kept := self._witness.kept_of(each)) and (kept.is_written or kept.role[0] == LOSS)
        ]

    def gradients(self, past: fp.Witness.Account | None) -> dict[str, list[Tensor]]:
        """Each site's next, with its statistics. The federation is of no use afterwards."""

        def differentiate() -> dict[str, list[Tensor]]:
            found = {}
            for member, batches in zip(self.members, self._batches, strict=True):
                _, gradients = member.learner.differentiate(batches.at(self.step))
                tensors = [each for each in gradients if each is not None]
                found[member.site.name] = tensors + _statistics(member.learner.model)
            return found

        with self._drawing():
            return self._witness.call(differentiate, past=past)

    def _outer_for(self, members: Iterator[Member], parameters: Any) -> Optimizer:
        """The next member's outer optimizer, which lasts as its own does, on these parameters."""
        member, make = next(members), self._settings.outer_optimizer
        assert make
        if member.outer is None:
            made = make(parameters)
        else:
            made, earlier = member.outer
            successors = dict(zip(earlier, parameters, strict=True))
            made.state.clear()
            for group in made.param_groups:
                group["params"][:] = [successors[each] for each in group["params"]]
        member.outer = made, list(parameters)
        return made

    def _drawing(self) -> AbstractContextManager[None]:
        """Local draws depend on the step alone, so a snapshot need not hold their state."""
        return self.generators.drawing(derived_seed(self._settings.seed, "local", self.step))

    def _load(self, start: Snapshot) -> None:
        """A site that the snapshot lacks takes all but the generator from the first that it has."""
        loaded = []
        for member in self.members:
            parts = parts_for(member.site.name, start, self.names).items()
            state = {
                name: part.thawed(member.site.device)
                for name, part in parts
                if name in _PARTS_OF_ROUNDS
            }
            if member.site.name in start.parts and "generator" in state and not self._is_dry:
                self.generators.load(member.site, state["generator"])
            loaded.append(state)
        self._take_unfrozen(loaded[0].get("unfrozen", []))
        self.round_means.load(loaded)
        for entries in zip(*[state["underway"] for state in loaded], strict=True):
            means = [own for _, own in entries]
            is_used = self.members[0].learner.for_each_held(entries[0][0])
            self._underway.append(steps.Underway.of_means(is_used, means))


def _is_local(value: Any) -> bool:
    return isinstance(value, Tensor) and value.is_cpu and not value.dim()


def parts_for(site: str, start: Snapshot, names: Sequence[str]) -> dict[str, Frozen]:
    """Its own, or else those of the first of these sites that the snapshot has."""
    return next(start.parts[x] for x in (site, *names, *start.parts) if x in start.parts)


def not_finite(answers: list[tuple[str, Future[Tensor]]]) -> list[str]:
    return sorted({site for site, answer in answers if not answer.result()})


def sites_not_finite_in(tensors: Mapping[str, list[Tensor]]) -> list[str]:
    return not_finite([(site, x) for site, own in tensors.items() for x in _finiteness(own)])


def _finiteness(tensors: list[Tensor]) -> list[Future[Tensor]]:
    """A large tensor's extremes stand for it, which saves copying it. NaN is both of them."""
    values: list[Tensor] = []
    for each in tensors:
        is_large = each.is_floating_point() and each.numel() > _PACKED_ELEMENTS_MAX
        values += each.detach().aminmax() if is_large else [each]
    return [fp.fetch(segment.isfinite().all()) for segment in packing.pack(values)]


def _has_no_nan(tensor: Tensor) -> Future[Tensor]:
    """It may hold infinity, as a running minimum does. One that may not leave passes."""
    answer: Future[Tensor] = Future()

    def finish(fetched: Future[Tensor]) -> None:
        failure = fetched.exception()
        if failure and not refusals.stays(failure):
            answer.set_exception(failure)
        else:
            answer.set_result(torch.tensor(True) if failure else fetched.result())

    fp.fetch(~tensor.detach().isnan().any()).add_done_callback(finish)
    return answer


def statistics_of(model: nn.Module) -> list[tuple[Tensor, bool]]:
    """The normalisation layers' running statistics, each with whether its layer is training."""
    return [
        (buffer, module.training)
        for module in model.modules()
        for name, buffer in module.named_buffers(recurse=False)
        if name in _STATISTICS
    ]


def _statistics(model: nn.Module) -> list[Tensor]:
    return [each for each, is_training in statistics_of(model) if is_training]
