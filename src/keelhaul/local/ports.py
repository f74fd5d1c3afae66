"""Finding runs of free ports."""

import os
import random
import socket
from collections import deque
from contextlib import ExitStack

from keelhaul.config.addresses import join_address

_LOWEST = 10_240
_BLOCK = 16
_CLAIMS_KEPT = 32

# A port looks free until its server starts, and again while that server is killed. So each block
# is claimed by holding the UDP port at its start, which other runs on this machine respect.
_claims: deque[ExitStack] = deque()


def free_ports(count: int, host: str = "127.0.0.1", below: int = 32_768) -> range:
    """Consecutive free TCP ports, by default below those that outgoing connections take."""
    starts = range(_LOWEST, below - count + 1, _BLOCK)
    cause = "that many do not fit"
    for start in random.SystemRandom().sample(starts, len(starts)):
        ports = range(start, start + count)
        try:
            _claims.append(_claim(host, ports))
        except OSError as error:
            cause = str(error).rstrip(".")
            continue
        if len(_claims) > _CLAIMS_KEPT:
            _claims.popleft().close()
        return ports
    raise OSError(f"Found no {count} consecutive free ports below {below} on {host}: {cause}.")


def release_ports() -> None:
    """Lets other runs have the ports that this process was given."""
    while _claims:
        _claims.pop().close()


def require_free(host: str, port: int) -> None:
    """Raises `OSError` unless we could listen there."""
    try:
        socket.create_server((host, port), family=_family(host)).close()
    except OSError as error:
        cause = os.strerror(error.errno) if error.errno and error.errno > 0 else error.strerror
        raise OSError(f"Cannot listen on {join_address(host, port)}: {cause}.") from error


def _family(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def _claim(host: str, ports: range) -> ExitStack:
    with ExitStack() as held:
        for port in ports[::_BLOCK]:
            held.enter_context(socket.socket(_family(host), socket.SOCK_DGRAM)).bind((host, port))
        for port in ports:
            require_free(host, port)
        return held.pop_all()
