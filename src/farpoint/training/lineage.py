"""Which of the checkpoints at the sites descend from which.

Each Trainer has a random name, and counts its writes. A checkpoint's line gives, for every Trainer
that led to it, the last of that one's writes which it supersedes. Format 1 had no lines, so all its
checkpoints count as one writer's, in the order of their steps.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, Self

import farpoint as fp

_OF_FORMAT_1 = ""


@dataclass(frozen=True)
class Save:
    """What the index of one checkpoint says about its place."""

    name: str
    writer: str
    line: Mapping[str, int]
    members: frozenset[str]
    is_blank: bool

    @classmethod
    def of(cls, name: str, index: Any) -> Self:
        writer, line = index.get("lineage") or (_OF_FORMAT_1, {_OF_FORMAT_1: index["step"]})
        return cls(name, writer, line, frozenset(index["members"]), is_blank(index["step"], index))

    def leads_to(self, other: "Save") -> bool:
        return self.is_blank or (
            not other.is_blank and other.line.get(self.writer, -1) >= self.line[self.writer]
        )


def is_blank(step: int, notes: Mapping[str, Any]) -> bool:
    """Whether a checkpoint holds nothing that starting afresh would lose."""
    spent = notes.get("spending")
    return not step and not (spent and (spent["training_cost"] or spent["evaluations"]))


def line_after(saves: Iterable[Save]) -> dict[str, int]:
    """That of a checkpoint which supersedes them all. The largest count of each writer stays."""
    return dict(sorted(pair for save in saves if not save.is_blank for pair in save.line.items()))


def newest(saves: Collection[Save], held: Mapping[str, Collection[str]], title: str) -> Save | None:
    """The one to go on from. Raises unless all the others may be deleted for its successor.

    `held` has the names of the saves at each site that was asked.
    """
    if all(save.is_blank for save in saves):
        return None
    whole = [x for x in saves if all(x.name in held[site] for site in x.members & held.keys())]
    last = next((x for x in whole if all(other.leads_to(x) for other in whole)), None)
    if whole and last is None:
        raise _parted([x for x in saves if not x.is_blank], held, title)
    for save in saves:
        if last and save.leads_to(last):
            # In format 1, a higher step shows no descent. Two that share no site have parted.
            is_unknown = save.writer == last.writer == _OF_FORMAT_1 and not save.is_blank
            if is_unknown and save in whole and save.members.isdisjoint(last.members):
                raise _parted([save, last], held, title)
        elif last and not last.leads_to(save):
            raise _parted([save, last], held, title)
        # A write that was cut short has deleted nothing, so its sites still have the one before.
        elif not last or not any(last.name in held[site] for site in save.members & held.keys()):
            raise fp.SetupError(
                f"some sites have lost their part of {title}: leave those out of `sites`, or give "
                "another name to start afresh"
            )
    return last


def _parted(saves: Iterable[Save], held: Mapping[str, Collection[str]], title: str) -> Exception:
    places = sorted(
        f"{save.name!r} at {', '.join(site for site in held if save.name in held[site])}"
        for save in saves
    )
    return fp.SetupError(
        f"{title} has lines that have parted: {'; '.join(places)}. Keep one, and delete the "
        "others with `site.delete(name)` or leave their sites out of `sites`"
    )
