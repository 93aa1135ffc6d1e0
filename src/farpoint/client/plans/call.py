"""One call of a plan: its arguments, and the state in which it finds the world."""

import enum
from collections.abc import Hashable
from typing import NamedTuple

from farpoint.client.plans.arguments import Arguments
from farpoint.client.plans.gradients import Gradients
from farpoint.client.plans.world import StorageKey, World
from farpoint.client.pointer import Pointer
from farpoint.client.transport.storage import Storage


class Table(enum.IntEnum):
    WORLD = 0
    GRADIENTS = 1
    ARGUMENTS = 2


Origin = tuple[Table, int]
"""Where a call finds a pointer or a storage that exists before it."""


class Call(NamedTuple):
    world: World
    gradients: Gradients
    arguments: Arguments
    ambient: Hashable

    def storage(self, origin: Origin) -> Storage:
        return self._table(origin[0]).storages[origin[1]]

    def pointer(self, origin: Origin) -> Pointer:
        return self._table(origin[0]).pointers[origin[1]]

    def pointers(self) -> dict[Origin, Pointer]:
        return {
            (table, number): pointer
            for table in Table
            for number, pointer in enumerate(self._table(table).pointers)
        }

    def shares_containers(self) -> bool:
        """Whether a list or dictionary among the arguments can also be reached another way."""
        mutable = [id(each) for each in self.arguments.containers if isinstance(each, list | dict)]
        return len(set(mutable) - self.world.containers) < len(mutable)

    def origin_of(self, key: StorageKey) -> Origin | None:
        for table in Table:
            if (number := self._table(table).storage_numbers.get(key)) is not None:
                return table, number
        return None

    def origin_of_pointer(self, pointer: Pointer) -> Origin | None:
        for table in Table:
            if (number := self._table(table).pointer_numbers.get(id(pointer))) is not None:
                return table, number
        return None

    def _table(self, table: Table) -> World | Gradients | Arguments:
        return (self.world, self.gradients, self.arguments)[table]
