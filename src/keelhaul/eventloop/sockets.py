"""Listening sockets, for the servers that accept connections themselves."""

import socket

_BACKLOG = 4096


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
