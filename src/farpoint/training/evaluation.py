"""A metric over all of each site's records, computed at the site.

Only one call on all the records is right for every metric, so that is tried first. Where it does
not fit the session's memory, a mean can be pooled from batches, and anything else needs a summary.
"""

import functools
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from typing import Any, TypeVar

import torch
from torch import Tensor, nn

import farpoint as fp
from farpoint.training.batches import batch_size_for
from farpoint.training.generators import drawing_afresh
from farpoint.training.learner import in_passes
from farpoint.training.means import doubt_about, doubt_about_each
from farpoint.training.records import Records
from farpoint.training.results import UNNAMED, as_numbers, named
from farpoint.training.settings import Batch, Metric, Settings
from farpoint.training.side_by_side import at_each

_JOINED_MAX = 256
"""Tensors that one call joins."""
_ROUNDING = 1e-5
"""How far the two poolings of a mean may lie apart, as a share of its size."""
_SUMMARY_ROUNDING = 1e-3
"""The same for two summaries, which may count or rank."""
_CURE = "Let metric give a value for each record, and give the rest as summary="

T = TypeVar("T")
_Arrivals = dict[str, Future[Tensor]]


class Evaluation:
    def __init__(
        self,
        metric: Metric,
        summary: Callable[[Any], Any] | None,
        template: nn.Module,
        settings: Settings,
        settle: Callable[[tuple[type[Exception], ...]], None],
    ) -> None:
        self._metric, self._summary, self._settings = metric, summary, settings
        self._template, self._settle = template, settle

    @torch.no_grad()
    def run(self, models: Sequence[nn.Module], datasets: Sequence[Records]) -> dict[str, Any]:
        pairs = {
            each.site.name: (model, each) for model, each in zip(models, datasets, strict=True)
        }
        if self._summary:
            return self._summaries(pairs)
        wholes = self._each_at_once(pairs)
        errors = {name: _failure_among(arrivals) for name, arrivals in wholes.items()}
        for error in filter(None, errors.values()):
            if not isinstance(error, fp.QuotaExceeded):
                raise error
        too_large = [name for name in pairs if errors[name]]
        if too_large:
            self._settle((fp.QuotaExceeded,))
        for name in too_large:
            records = pairs[name][1]
            if doubt := doubt_about(
                self._metric, self._template, records.info.fields, records.count
            ):
                raise fp.QuotaExceeded(
                    f"{_too_large(records)}, and batches cannot be pooled, since the metric may "
                    f"not be a plain mean over records: {doubt}. {_CURE}"
                ) from errors[name]
        batched = {name: self._issue(self._in_batches, *pairs[name]) for name in too_large}
        return {
            name: as_numbers(
                _pooled(batched[name], records, errors[name])
                if name in batched
                else {key: arrival.result() for key, arrival in wholes[name].items()}
            )
            for name, (_, records) in pairs.items()
        }

    def _summaries(self, pairs: Mapping[str, tuple[nn.Module, Records]]) -> dict[str, Any]:
        """As one batch, or else in several if each record's values are shown to be its own."""

        def issue(name: str, size: int) -> _Arrivals:
            work = functools.partial(self._summarise, size)
            return _or_failure(lambda: self._issue(work, *pairs[name]))

        def refusal(name: str, doubt: str | None) -> Exception:
            return fp.QuotaExceeded(
                f"{_too_large(pairs[name][1])}, and a record's value may depend on the rest of "
                f"its batch: {doubt}. Move what compares records from metric to summary"
            )

        arrivals = {name: issue(name, pairs[name][1].count) for name in pairs}
        errors = {name: _failure_among(own) for name, own in arrivals.items()}
        if too_large := [name for name in pairs if isinstance(errors[name], fp.QuotaExceeded)]:
            self._settle((fp.QuotaExceeded,))
            doubts = self._doubts_about_batches([pairs[name][1] for name in too_large])
            for name in filter(doubts.get, too_large):
                raise refusal(name, doubts[name]) from errors[name]
            others = {}
            for name in too_large:
                settings, records = self._settings, pairs[name][1]
                size = settings.micro_batch_size or batch_size_for(records, settings.batch_size)
                arrivals[name], others[name] = issue(name, size), issue(name, size // 2 or 2)
            for name in too_large:
                if not _agree(arrivals[name], others[name]):
                    doubt = "batches of two sizes give other results"
                    raise refusal(name, doubt) from errors[name]
        return {
            name: as_numbers({key: arrival.result() for key, arrival in own.items()})
            for name, own in arrivals.items()
        }

    def _doubts_about_batches(self, datasets: Sequence[Records]) -> dict[str, str | None]:
        """Sites whose records have the same shapes share one trace."""
        count, by_shapes, doubts = max(each.count for each in datasets), {}, {}
        for records in datasets:
            fields = records.info.fields
            shapes = repr([(name, each.dtype, each.shape[1:]) for name, each in fields.items()])
            if shapes not in by_shapes:
                by_shapes[shapes] = doubt_about_each(self._metric, self._template, fields, count)
            doubts[records.site.name] = by_shapes[shapes]
        return doubts

    def _issue(
        self, work: Callable[[nn.Module, Records], T], model: nn.Module, records: Records
    ) -> T:
        with drawing_afresh(records.site, self._settings.seed):
            return work(model, records)

    def _each_at_once(self, pairs: Mapping[str, tuple[nn.Module, Records]]) -> dict[str, _Arrivals]:
        def issue(name: str, stored: Batch | None) -> _Arrivals:
            return self._issue(functools.partial(self._at_once, stored), *pairs[name])

        stored = at_each(pairs, lambda name: pairs[name][1].stored())
        wholes = {name: issue(name, stored[name]) for name in pairs}
        # The stored fields are read-only, and a metric may write to its batch.
        denied = [
            name for name in pairs if isinstance(_failure_among(wholes[name]), fp.AccessDenied)
        ]
        if denied:
            self._settle((fp.AccessDenied, fp.QuotaExceeded))
        return wholes | {name: issue(name, None) for name in denied}

    def _at_once(self, stored: Batch | None, model: nn.Module, records: Records) -> _Arrivals:
        return _or_failure(
            lambda: _fetched(named(self._metric(model, stored or records.gathered()), "metric"))
        )

    def _in_batches(
        self, model: nn.Module, records: Records
    ) -> list[tuple[int, _Arrivals, _Arrivals]]:
        """Each group of records twice, in passes of two sizes. Only for a mean do they agree."""
        size = batch_size_for(records, self._settings.batch_size)
        measure = functools.partial(_measure, self._metric, model)
        plan = fp.plan(functools.partial(in_passes, measure, records.source))
        # Shuffled, since in a dataset that is sorted by class most batches hide the difference.
        order = torch.randperm(records.count, generator=torch.Generator().manual_seed(0))
        groups = []
        for rows in records.rows(order).tensor_split(max(1, records.count // (2 * size))):
            half = -(-len(rows) // 2)
            small = min(self._settings.micro_batch_size or half, half)
            groups.append((len(rows), _fetched(plan(rows, small)), _fetched(plan(rows, 2 * small))))
        return groups

    def _summarise(self, size: int, model: nn.Module, records: Records) -> _Arrivals:
        assert self._summary
        plan = fp.plan(functools.partial(_for_each_record, self._metric, model, records.source))
        parts = [plan(rows) for rows in records.rows(torch.arange(records.count)).split(size)]
        joined = {key: _joined([part[key] for part in parts]) for key in parts[0]}
        del parts
        return _fetched(named(self._summary(joined.get(UNNAMED, joined)), "summary"))


def _measure(metric: Metric, model: nn.Module, batch: Batch, share: float) -> dict[str, Tensor]:
    return named(metric(model, batch), "metric")


def _for_each_record(metric: Metric, model: nn.Module, reader: Any, rows: Tensor) -> Any:
    values = named(metric(model, reader.batch(rows.to(reader.device))), "metric")
    if any(value.shape[:1] != rows.shape for value in values.values()):
        raise ValueError("with a summary, metric must give a value for each record, along axis 0")
    return values


def _joined(parts: list[Tensor]) -> Tensor:
    while len(parts) > 1:
        parts = [
            torch.cat(parts[at : at + _JOINED_MAX]) for at in range(0, len(parts), _JOINED_MAX)
        ]
    return parts[0]


def _fetched(values: Mapping[str, Tensor]) -> _Arrivals:
    return {key: fp.fetch(value) for key, value in values.items()}


def _or_failure(issue: Callable[[], _Arrivals]) -> _Arrivals:
    """A metric that reads a value meets the failure itself."""
    try:
        return issue()
    except (fp.QuotaExceeded, fp.AccessDenied) as error:
        failed: Future[Tensor] = Future()
        failed.set_exception(error)
        return {UNNAMED: failed}


def _agree(one: _Arrivals, other: _Arrivals) -> bool:
    """Kernels round differently at other sizes, which may also move a record past a threshold."""
    results = [{key: each.result() for key, each in own.items()} for own in (one, other)]
    for key, first in results[0].items():
        rounding = torch.finfo(first.dtype).eps if first.is_floating_point() else 0
        first, second = (own[key].double().nan_to_num() for own in results)
        if first.shape != second.shape:
            return False
        allowed = _ROUNDING + max(_SUMMARY_ROUNDING, 4 * rounding) * first.abs().sum()
        if (first - second).abs().sum() > allowed:
            return False
    return True


def _failure_among(arrivals: _Arrivals) -> BaseException | None:
    return next(filter(None, [arrival.exception() for arrival in arrivals.values()]), None)


def _too_large(records: Records) -> str:
    return f"{records.title} does not fit the session's memory as one batch"


def _pooled(
    groups: list[tuple[int, _Arrivals, _Arrivals]], records: Records, cause: BaseException | None
) -> dict[str, Tensor]:
    too_large, cure = _too_large(records), _CURE
    for arrivals in (each for _, *both in groups for each in both):
        if isinstance(refusal := _failure_among(arrivals), fp.ReleaseRefused):
            raise fp.ReleaseRefused(
                f"{too_large}, and a batch's value is refused ({refusal}). {cure}"
            )
    means = {}
    for key, first in groups[0][1].items():
        dtype = first.result().dtype
        rounding = max(_ROUNDING, 4 * torch.finfo(dtype).eps if dtype.is_floating_point else 0)
        values = [[each[key].result().double() for each in both] for _, *both in groups]
        is_mean = len({each.shape for both in values for each in both}) == 1
        if is_mean:
            totals = torch.stack([torch.stack(both) for both in values]).movedim(0, -1)
            small, large = totals * torch.tensor([size for size, *_ in groups], dtype=torch.double)
            is_mean = bool(((small - large).abs().sum(-1) <= rounding * large.abs().sum(-1)).all())
        if not is_mean:
            what = "the metric" if key == UNNAMED else repr(key)
            raise fp.QuotaExceeded(
                f"{too_large}, and {what} is not a plain mean of finite values, one for each "
                f"record, so batches cannot be pooled. {cure}"
            ) from cause
        means[key] = large.sum(-1) / records.count
    return means
