"""Loopback addresses for clusters whose machines all use the same ports."""

import contextlib
import random
import socket

_LOCK_PORT = 7399


def claim_network() -> tuple[int, socket.socket]:
    """Returns N and a socket. No other process gets 127.N.0.0/16 until that socket is closed."""
    # A random order seldom gives out a block whose last holder's processes are still ending.
    for net in random.SystemRandom().sample(range(1, 255), 254):
        with contextlib.suppress(OSError):
            return net, socket.create_server((f"127.{net}.0.254", _LOCK_PORT))
    raise RuntimeError("every block of loopback addresses is taken")
