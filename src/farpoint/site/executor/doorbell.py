"""How one executor wakes another, to hand it a core. A needless ring does no harm."""

import contextlib
import socket

from farpoint.site.cores.table import CoreTable


class Doorbell:
    def __init__(self, table: CoreTable, slot: int) -> None:
        self._table = table
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        # Linux then picks a name that no file stands for: a null byte and five hex digits.
        self._socket.bind("")
        table.address[slot] = int(self._socket.getsockname()[1:], 16)

    def fileno(self) -> int:
        return self._socket.fileno()

    def ring(self, slot: int) -> None:
        with contextlib.suppress(OSError):
            self._socket.sendto(b"", b"\0%05x" % int(self._table.address[slot]))

    def silence(self) -> None:
        with contextlib.suppress(BlockingIOError):
            self._socket.recv(1)
