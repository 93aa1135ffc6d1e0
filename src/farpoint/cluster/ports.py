"""Loopback ports that no other process can take between choosing and listening."""

import socket

HOST = "127.0.0.1"


def reserve_port() -> socket.socket:
    """A socket that holds a free port, whether or not it listens, and after it stops.

    While it does not listen, dials are refused, and a server that names the port and sets
    SO_REUSEADDR can use it. The kernel hands the port to nobody who asks for a free one.
    """
    # Linux takes a port that it chose itself back when listening stops, so bind it again by number.
    with _bind(0) as chosen:
        return _bind(chosen.getsockname()[1])


def _bind(port: int) -> socket.socket:
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind((HOST, port))
    return holder
