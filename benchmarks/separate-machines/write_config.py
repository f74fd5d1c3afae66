"""Writes FOLDER/keelhaul.toml and FOLDER/pool.json. Every machine needs the same two files."""

import secrets
from pathlib import Path

import click
import msgspec

from keelhaul.config.schema import Cluster, Config, Key, Node
from keelhaul.local.layout import write_config
from keelhaul.sim.servers.spec import PoolSpec

FOR_AGENTS = {"kv_tokens": 1_000_000, "context_tokens": 320_000, "continues": True}


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(file_okay=False, exists=True, path_type=Path))
@click.option("--nodes", required=True, help="Their hosts, separated by commas.")
@click.option("--pool", "pool_hosts", required=True, help="The servers' hosts, likewise.")
@click.option("--servers", type=int, required=True)
@click.option("--agents", is_flag=True, help="Give the servers KV memory and long contexts.")
@click.option("--port", default=7400, help="The API's. Peers add 100 to it, and the pool 200.")
@click.option("--retention-s", default=100.0, help="Agents' text is shared for a quarter of it.")
@click.option("--workers", type=int)
@click.option("--partitions", type=int)
def main(folder, nodes, pool_hosts, servers, agents, port, **settings):
    hosts = tuple(pool_hosts.split(","))
    pool = PoolSpec.sized(
        servers, hosts=hosts, first_port=port + 200, **FOR_AGENTS if agents else {}
    )
    members = tuple(
        Node(name=f"n{index}", api=f"{host}:{port}", peer=f"{host}:{port + 100}")
        for index, host in enumerate(nodes.split(","))
    )
    cluster = Cluster(secret=secrets.token_hex(16), **settings)
    tenants = None, *(tenant.name for tenant in pool.world().tenants)
    keys = tuple(Key(token=secrets.token_hex(16), tenant=tenant) for tenant in tenants)
    config = Config(nodes=members, models=pool.models(), cluster=cluster, keys=keys)
    write_config(folder / "keelhaul.toml", config)
    (folder / "pool.json").write_bytes(msgspec.json.encode(pool))


if __name__ == "__main__":
    main()
