"""Loopback addresses that are one test's alone. Ports on 127.0.0.1 come from `free_ports`."""

import secrets
from contextlib import contextmanager

from keelhaul_chaos.loopback import claim_network


@contextmanager
def own_network():
    """Yields the first three numbers of the addresses, such as "127.9.30"."""
    net, claim = claim_network()
    with claim:
        yield f"127.{net}.{1 + secrets.randbelow(254)}"
