"""All the state that a call can reach, if that is closed.

The fingerprint has every value and every alias. Pointers count by position and layout, so a case
still applies after its weights were replaced. Other objects count by address too, since their
`repr` and their order in a set show it.
"""

from collections.abc import Hashable
from dataclasses import dataclass, field

import torch

from farpoint.client.plans.skipping.exact import Fingerprint, Fingerprints
from farpoint.client.plans.skipping.guards import Guards
from farpoint.client.pointer import Pointer
from farpoint.client.transport.storage import Storage

StorageKey = tuple[int, object]


def storage_key(storage: Storage) -> StorageKey:
    return storage.id, storage.place.stream


@dataclass(slots=True, eq=False)
class Snapshot:
    fingerprints: Fingerprints
    fingerprint: Fingerprint = field(default_factory=Fingerprint)
    guards: Guards = field(default_factory=Guards)
    visits: dict[int, int] = field(default_factory=dict)
    """By `id`, a number for each object that it has. The guards keep them alive."""
    pointers: list[Pointer] = field(default_factory=list)
    """All are leaves."""
    pointer_numbers: dict[int, int] = field(default_factory=dict)
    """Positions in `pointers`, by `id`."""
    storages: list[Storage] = field(default_factory=list)
    storage_numbers: dict[StorageKey, int] = field(default_factory=dict)
    local_tensors: list[torch.Tensor] = field(default_factory=list)
    optimizers: list[torch.optim.Optimizer] = field(default_factory=list)
    """PyTorch's own, whose settings and counters may change from one replay to the next."""
    functions: set[int] = field(default_factory=set)
    """The `id` of each piece of code that ran, and whose closure and defaults it has."""
    copies_unseen: bool = False
    """Whether the code could read a CPU tensor in a way that `passing` would miss."""

    def add_pointer(self, pointer: Pointer) -> Hashable:
        """Gives its part of the fingerprint."""
        storage, layout, offset = pointer._location
        self.pointer_numbers[id(pointer)] = len(self.pointers)
        self.pointers.append(pointer)
        number = self.storage_numbers.setdefault(storage_key(storage), len(self.storages))
        if number == len(self.storages):
            self.storages.append(storage)
        return storage.place.stream.id, number, storage.size_bytes, layout, offset
