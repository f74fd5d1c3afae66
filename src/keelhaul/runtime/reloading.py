"""Which settings a running node takes from its file when told to read it again."""

import logging

from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.guessing import GUESSABLE, guessable_secrets
from keelhaul.config.rules import is_loopback
from keelhaul.config.schema import Config, Node, split_address
from keelhaul.config.tls import renew_certificates
from keelhaul.membership.identity import node_names

_log = logging.getLogger(__name__)


def take_reloadable(running: Config, read: Config, own: Node) -> Config:
    """`read`, but with the settings that the node's sockets were opened with left as they are.

    Certificates are read again too. Raises ConfigError, and then changes nothing.
    """
    # A runner is not in the file.
    wanted = next((node for node in read.nodes if node.name == own.name), own)
    if not read.keys and not is_loopback(split_address(own.api)[0]):
        raise ConfigError(f"keys: at least one is required while this node listens on {own.api}")
    if running.keys and not read.keys:
        raise ConfigError(
            "keys: the last one cannot be removed, since that would let in every caller"
        )
    if read.cluster.secret is None and not is_loopback(split_address(own.peer)[0]):
        raise ConfigError(f"cluster.secret: is required while this node listens on {own.peer}")
    # A secret in use stays valid, so that a cluster can be upgraded and then rotate it.
    added = set(read.cluster.secrets).difference(running.cluster.secrets)
    if added and added & guessable_secrets(read):
        raise ConfigError(GUESSABLE)
    changed = {
        "tls": _tls_mode(read) != _tls_mode(running),
        "api": wanted.api != own.api,
        "peer": wanted.peer != own.peer,
        "cluster.workers": read.cluster.workers != running.cluster.workers,
    }
    taken = replace(
        read,
        nodes=tuple(own if node is wanted else node for node in read.nodes),
        cluster=replace(read.cluster, workers=running.cluster.workers),
        tls=running.tls if changed["tls"] else read.tls,
    )
    if not changed["tls"]:
        renew_certificates(taken, is_runner=own.name not in node_names(read))
    if waiting := [setting for setting, differs in changed.items() if differs]:
        _log.warning("these settings change only at a restart", extra={"settings": waiting})
    if node_names(read) != node_names(running):
        _log.warning(
            "the file lists other nodes; once a cluster has formed, "
            "only `keelhaul reconfigure` changes who votes"
        )
    return taken


def _tls_mode(config: Config) -> tuple[bool, bool]:
    """Whether sockets use TLS, and whether they ask a peer for its certificate."""
    return config.tls is not None, config.tls is not None and config.tls.authority is not None
