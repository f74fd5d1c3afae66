"""Where a machine reaches each member of the cluster."""

from functools import lru_cache
from typing import Self

import msgspec

from keelhaul.config.schema import Config, split_address
from keelhaul.membership.identity import Identity


class AddressBook(msgspec.Struct, frozen=True, array_like=True):
    """The members of one membership, as one node knows them."""

    # That of the membership.
    version: int = -1
    # Peer addresses by name. They are empty where none is known.
    peers: dict[str, str] = {}
    # The names that have left the cluster and been added again, perhaps on another machine.
    returned: frozenset[str] = frozenset()

    @classmethod
    def of(cls, identity: Identity, config: Config) -> Self:
        returned, listed = identity.returned, {node.name: node.peer for node in config.nodes}
        peers = {
            name: recorded if name in returned else listed.get(name, recorded)
            for name, recorded in identity.peers.items()
        }
        return cls(identity.current.version, peers, returned)

    def addresses(self, config: Config) -> dict[str, tuple[str, ...]]:
        """For each member that has any, the peer addresses to try, best first.

        The file's wins, since editing it is how a machine is replaced. But a file may just as well
        be older than a name's return, so such a name is looked for at both.
        """
        listed, found = {node.name: node.peer for node in config.nodes}, {}
        for name, recorded in self.peers.items():
            both = listed.get(name, recorded), recorded if name in self.returned else ""
            if known := tuple(dict.fromkeys(filter(None, both))):
                found[name] = known
        return found


@lru_cache(maxsize=4096)
def at_partition(addresses: tuple[str, ...], partition: int) -> tuple[tuple[str, int], ...]:
    return tuple((host, port + partition) for host, port in map(split_address, addresses))
