"""Writing the config of a cluster that runs on one machine."""

import os
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec
import tomli_w
from msgspec.structs import replace

from keelhaul.config.addresses import join_address
from keelhaul.config.schema import NOT_IN_FILES, Config, Model, Node
from keelhaul.local.ports import free_ports

PORTS_PER_PEER = 16


def lay_out(
    nodes: int,
    models: Iterable[Model],
    *,
    host: str = "127.0.0.1",
    first_port: int | None = None,
    **settings: Any,
) -> Config:
    """A config of nodes n1, n2, ... on free ports. `settings` are further fields of `Config`."""
    if first_port is None:
        first_port = free_ports(nodes * (1 + PORTS_PER_PEER), host).start
    first_peer_port = first_port + nodes
    laid_out = tuple(
        Node(
            name=f"n{index + 1}",
            api=join_address(host, first_port + index),
            peer=join_address(host, first_peer_port + index * PORTS_PER_PEER),
        )
        for index in range(nodes)
    )
    config = Config(nodes=laid_out, models=tuple(models), **settings)
    if config.keys and config.cluster.secret is None:
        # A file with keys must have one.
        return replace(config, cluster=replace(config.cluster, secret=secrets.token_hex(16)))
    return config


def write_config(path: Path, config: Config, *, heading: str = "") -> Path:
    """Replace the file in one step, since running nodes may reread it. It may hold secrets."""
    draft = path.with_name(f".{path.name}.draft")
    with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(heading.encode())
        tomli_w.dump(_without_defaults(config), file)
    draft.replace(path)
    return path


def _without_defaults(value: Any) -> Any:
    if isinstance(value, tuple):
        return [_without_defaults(item) for item in value]
    if isinstance(value, msgspec.Struct):
        return {
            field.encode_name: _without_defaults(getattr(value, field.name))
            for field in msgspec.structs.fields(value)
            if getattr(value, field.name) != field.default
            and not (isinstance(value, Model) and field.name in NOT_IN_FILES)
        }
    return value
