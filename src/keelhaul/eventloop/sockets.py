"""Sockets that are used directly: those that listen, and those borrowed from a transport."""

import socket

_BACKLOG = 4096


class _BorrowedSocket(socket.socket):
    __slots__ = ()

    def __del__(self) -> None:
        self.detach()


def borrowed(stand_in: socket.socket) -> socket.socket:
    """A transport's own stand-in for its socket makes a new one for every option that is used.

    Use the result only while the transport is open, since its number then passes to another file.
    """
    return _BorrowedSocket(stand_in.family, socket.SOCK_STREAM, 0, stand_in.fileno())


def bind(host: str, port: int, *, reuse_port: bool) -> list[socket.socket]:
    """A listening socket for each of the host's addresses."""
    found = dict.fromkeys(
        (family, address)
        for family, *_, address in socket.getaddrinfo(
            host, port, type=socket.SOCK_STREAM, flags=socket.AI_ADDRCONFIG * (host == "localhost")
        )
    )
    return [
        socket.create_server(address, family=family, backlog=_BACKLOG, reuse_port=reuse_port)
        for family, address in found
    ]
