"""The progress bar."""

import contextlib
import statistics
from collections.abc import Callable, Iterator

from rich import progress
from rich.console import Console

from farpoint.training.events import Event, StepDone


@contextlib.contextmanager
def progress_bar(first: int, last: int, is_shown: bool) -> Iterator[Callable[[Event], None]]:
    """Gives the function that moves the bar. It counts steps that the sites have reported."""
    columns = (
        progress.BarColumn(),
        progress.MofNCompleteColumn(),
        progress.TimeRemainingColumn(elapsed_when_finished=True),
        progress.TextColumn("{task.description}"),
    )
    with progress.Progress(
        *columns,
        console=Console(stderr=True),
        disable=not is_shown,
        redirect_stdout=False,
        refresh_per_second=4,
    ) as bar:
        task = bar.add_task("", total=last, completed=first)

        def show(event: Event) -> None:
            if is_shown and isinstance(event, StepDone):
                text = ""
                if event.losses:
                    loss = statistics.fmean(event.losses.values())
                    text = f"loss {loss:.4g} at {len(event.losses)} sites"
                bar.update(task, completed=event.step, description=text)

        yield show
