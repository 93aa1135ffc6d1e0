"""Notices frozen parameters that have begun to train, and so must be averaged from then on."""

from collections.abc import Iterable, Mapping, Sequence

from torch import Tensor


class Unfreezing:
    def __init__(self, frozen: Iterable[Mapping[str, Tensor]]) -> None:
        """Takes each site's frozen parameters, by name."""
        self._frozen = [dict(own) for own in frozen]
        self.unfrozen: list[str] = []
        """They stay so when they are frozen again, since the sites' values have parted."""

    def newly_unfrozen(self) -> list[str]:
        """Those that now require a gradient at any site."""
        return sorted({k for own in self._frozen for k, each in own.items() if each.requires_grad})

    def take(self, names: Sequence[str]) -> list[list[Tensor]]:
        """Count them as unfrozen, and give each site's."""
        if odd := [name for name in names if any(name not in own for own in self._frozen)]:
            raise ValueError(
                f"{odd[0]} was not frozen in every site's model: give each site's alike"
            )
        self.unfrozen += names
        return [[own.pop(name) for name in names] for own in self._frozen]


def too_late(name: str) -> str:
    """For the means that lay all their parameters end to end."""
    return (
        f"{name} was unfrozen, but means in few bits, with overlap or with an outer optimizer keep "
        "the parameters that they began with. Let it require a gradient at the start, and freeze "
        "it afterwards for as long as it is not to train"
    )
