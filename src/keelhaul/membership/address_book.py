"""Where this machine reaches each member of the cluster."""

from collections.abc import Callable, Mapping

from keelhaul.config.schema import Config


class AddressBook:
    """The file's address for a node wins, since editing it is how a machine is replaced.

    But a node that has left since the file was read may have come back at another address.
    """

    def __init__(self, config: Callable[[], Config]) -> None:
        self._config = config
        self._read: Config | None = None
        self._listed: dict[str, str] = {}
        self._members: set[str] = set()

    def addresses(self, members: Mapping[str, str]) -> dict[str, str]:
        """`members` has the peer addresses that the cluster recorded. Those may be empty."""
        if (config := self._config()) is not self._read:
            self._read, self._listed = config, {node.name: node.peer for node in config.nodes}
        for name in self._members - members.keys():
            self._listed.pop(name, None)
        self._members = set(members)
        found = {name: self._listed.get(name, peer) for name, peer in members.items()}
        return {name: peer for name, peer in found.items() if peer}
