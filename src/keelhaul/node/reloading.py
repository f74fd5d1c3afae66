"""Which settings a running node takes from its file when told to read it again."""

import logging

from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.rules import is_loopback
from keelhaul.config.schema import Config, split_address

_log = logging.getLogger(__name__)


def take_reloadable(running: Config, read: Config, name: str) -> Config:
    """`read`, but with the settings that the node's sockets were opened with left as they are."""
    own, wanted = (next(n for n in c.nodes if n.name == name) for c in (running, read))
    if not read.keys and not is_loopback(split_address(own.api)[0]):
        raise ConfigError(f"keys: at least one is required while this node listens on {own.api}")
    changed = {
        "cluster.secret": read.cluster.secret != running.cluster.secret,
        "tls": read.tls != running.tls,
        "api": wanted.api != own.api,
        "peer": wanted.peer != own.peer,
    }
    if waiting := [setting for setting, differs in changed.items() if differs]:
        _log.warning("these settings change only at a restart", extra={"settings": waiting})
    return replace(
        read,
        nodes=tuple(own if node is wanted else node for node in read.nodes),
        cluster=replace(read.cluster, secret=running.cluster.secret),
        tls=running.tls,
    )
