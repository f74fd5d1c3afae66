"""Host name lookups, of which one that gets no answer holds up neither the others nor the exit.

A lookup cannot be cancelled. On the loop's few threads, those of one silent name would queue
without end, in front of every other name.
"""

import asyncio
import ipaddress
import socket
import ssl
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import TypeVar

from keelhaul.eventloop.threads import on_own_thread

_P = TypeVar("_P", bound=asyncio.Protocol)
_in_flight: dict[str, Future[list[str]]] = {}


def resolve(host: str) -> list[str]:
    """The host's IP addresses, in the order to try them. This blocks, and raises OSError."""
    try:
        answers = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except UnicodeError:
        raise socket.gaierror(socket.EAI_NONAME, "Not a valid host name") from None
    # A link-local IPv6 address is of no use without its interface.
    scoped = (f"{at[0]}%{at[-1]}" if len(at) == 4 and at[-1] else str(at[0]) for *_, at in answers)
    return list(dict.fromkeys(scoped))


async def look_up(host: str) -> list[str]:
    """As `resolve`. Callers share the lookup that is under way for their name."""
    try:
        ipaddress.ip_address(host)
    except ValueError:
        if (lookup := _in_flight.get(host)) is None:
            lookup = _in_flight[host] = on_own_thread(lambda: resolve(host))
            lookup.add_done_callback(lambda _: _in_flight.pop(host, None))
        return await asyncio.wrap_future(lookup)
    return [host]


async def connect_to_any(
    protocol: Callable[[], _P],
    addresses: Sequence[str],
    port: int,
    *,
    host: str,
    tls: ssl.SSLContext | None,
) -> tuple[asyncio.Transport, _P]:
    """Connects to the first of the host's addresses that accepts. Raises OSError."""
    loop, name = asyncio.get_running_loop(), host if tls else None
    for address in addresses[:-1]:
        try:
            return await loop.create_connection(
                protocol, address, port, ssl=tls, server_hostname=name
            )
        except ssl.SSLError:
            raise
        except OSError:
            continue
    return await loop.create_connection(
        protocol, addresses[-1], port, ssl=tls, server_hostname=name
    )
