"""A session's streams at one site, one after another, and the device that stands for them."""

import sys
import threading

import torch

from farpoint import errors
from farpoint.client import devices
from farpoint.client.transport import issue
from farpoint.client.transport.courier import Courier, is_dry
from farpoint.client.transport.storage import Place, has_pointers
from farpoint.client.transport.stream import Stream
from farpoint.wire import instructions as ins
from farpoint.wire.replies import Failure

REOPENED = Failure.of(errors.ObjectLost, "the pointer is from before the site was reopened")
_UNDIALLED = Failure.of(errors.ObjectLost, "the pointer was made while its site was left out")


def nowhere(courier: Courier, site: str, device: torch.device, failure: Failure) -> Place:
    """A place whose stream is never dialled, and has failed."""
    stream = Stream(courier.loop, site, courier.threads, courier)
    stream.failure = failure
    return Place(courier, stream, device)


class SiteStreams:
    """Kept by the process. The `Site` over it is kept only by the user."""

    def __init__(self, courier: Courier, name: str, seed: int) -> None:
        self.name, self.courier = name, courier
        self._seed: int | None = seed
        self._device: torch.device | None = None
        self._places: list[Place] = []
        self._stand_in: Place | None = None
        """For a dry thread, which dials nobody."""
        self._is_open = False
        self._lock = threading.RLock()

    @property
    def device(self) -> torch.device:
        with self._lock:
            if self._device is None:
                self._device = devices.claim(self)
            return self._device

    @property
    def is_in_use(self) -> bool:
        """Whether the program holds its device or a pointer, or waits for it."""
        # A device takes no weak reference. The count includes the attribute and the argument.
        if self._device is not None and sys.getrefcount(self._device) > 2:
            return True
        place = self.current_place()
        is_awaited = place is not None and place.stream.has_requests
        return is_awaited or any(map(has_pointers, self._places))

    @property
    def seed(self) -> int | None:
        """What the generator starts from when the site is next dialled."""
        return self._seed

    def manual_seed(self, seed: int) -> None:
        self.set_seed(torch.Generator().manual_seed(int(seed)).initial_seed())

    def set_seed(self, seed: int | None) -> None:
        """None poisons the generator."""
        with self._lock:
            self._seed = seed
            place = self.current_place()
        if place:
            issue.issue(place, ins.Seed(seed), issue.PLAIN, ())

    def place(self) -> Place:
        """The current stream, dialled on first use."""
        if not self._is_open:
            if is_dry():
                device = torch.device(self.device.type, self.device.index)
                self._stand_in = self._stand_in or nowhere(
                    self.courier, self.name, device, _UNDIALLED
                )
                return self._stand_in
            with self._lock:
                if not self._is_open:
                    self._open()
        return self._places[-1]

    def current_place(self) -> Place | None:
        return self._places[-1] if self._is_open else None

    def start_afresh(self) -> None:
        """Abandon the stream. The next starts with a poisoned generator, as after a restart."""
        with self._lock:
            if place := self.current_place():
                self._is_open, self._seed = False, None
                self.courier.abandon(place.stream, REOPENED)
                self._places = [old for old in self._places if has_pointers(old)]

    def forget(self) -> None:
        """For a closed session with no pointers: any further use says why it was closed."""
        self._is_open = False

    def is_vacated(self) -> bool:
        return self.courier.is_stopped and not any(map(has_pointers, self._places))

    def _open(self) -> None:
        # A copy, so that only the user's references to the device count.
        device = torch.device(self.device.type, self.device.index)
        place = Place(self.courier, self.courier.open(self.name), device)
        if self._seed is not None:
            self.courier.submit(((place.stream, ins.Seed(self._seed), issue.PLAIN),))
        self._places.append(place)
        self._is_open = True
