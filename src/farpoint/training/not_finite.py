"""Finds the step that left NaN or infinity in the weights, by taking steps again."""

from collections.abc import Mapping
from typing import NoReturn

import farpoint as fp
from farpoint.training.federation import not_finite
from farpoint.training.issued import Issued, fetch_losses
from farpoint.training.journal import Failed
from farpoint.training.state import Frozen
from farpoint.training.timeline import Timeline

Settings = Mapping[int, Mapping[str, Frozen]]
"""By step, each site's optimizer's groups and schedule as a report left them."""

_UNSAVED = "no checkpoint was written from the bad values"


def fail(timeline: Timeline, last: int, settings: Settings) -> NoReturn:
    """Go back to before the first bad step, which is `last` at the latest, and raise."""
    if timeline.recipe.settings.privacy:
        error = fp.OperationFailed(
            f"by step {last}, updates had made weights NaN or infinite. Lower the learning rate. "
            "No checkpoint was written from the bad values"
        )
        timeline.tear(error)
        raise error
    fetch_losses(timeline.unreported)
    timeline.dismiss_failures()
    ahead = [x for x in timeline.unreported if not any(y.exception() for y in x.arrivals.values())]
    recorded = timeline.losses | {each.step: each.loss_values() for each in ahead}
    message = _traced(timeline, last, settings, recorded)
    timeline.extra_calls = 0
    timeline.note(Failed(message))
    raise fp.OperationFailed(message)


def _traced(
    timeline: Timeline, last: int, settings: Settings, recorded: Mapping[int, dict[str, float]]
) -> str:
    again = _take_again_until(timeline, last, settings, is_checked=True)
    step = next((each.step for each in again if not_finite(each.finiteness)), None)
    # As text, so that NaN equals itself.
    is_same = step and all(
        repr(each.loss_values()) == repr(recorded.get(each.step))
        for each in again
        if each.step <= step
    )
    timeline.dismiss_failures()
    if not (step and is_same):
        timeline.restart()
        return (
            f"by step {last}, weights had become NaN or infinite. The steps came out otherwise "
            "when they were taken again to find the first bad one, since they depend on state in "
            f"Python. The model is that of step {timeline.step}, and {_UNSAVED}"
        )
    _take_again_until(timeline, step - 1, settings)
    sites = timeline.sites_with_bad_gradients()
    for each in _take_again_until(timeline, step - 1, settings):
        timeline.losses[each.step] = each.loss_values()
        each.entry.losses = list(each.loss_values().values())
        if repr(each.loss_values()) != repr(recorded[each.step]):
            return _traced(timeline, timeline.step, settings, recorded)
    cause = (
        f"the gradient at {', '.join(sites)} holds NaN or infinity. Look for such values in "
        "the records there, for a division by zero in loss, or for too high a learning rate"
        if sites
        else "the update made weights NaN or infinite. Lower the learning rate, or look for "
        "a division by zero where forward writes to a buffer"
    )
    return (
        f"training stopped in step {step}: {cause}. The model is that of step {timeline.step}, "
        f"and {_UNSAVED}"
    )


def _take_again_until(
    timeline: Timeline, step: int, settings: Settings, *, is_checked: bool = False
) -> list[Issued]:
    timeline.restart()
    steps: list[Issued] = []
    while timeline.step < step:
        steps.append(issued := timeline.issue())
        issued.finiteness = timeline.federation.finiteness() if is_checked else []
        fetch_losses(steps)
        if timeline.step in settings:
            timeline.adjust(settings[timeline.step])
    return steps
