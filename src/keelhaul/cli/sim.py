import math
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import click

from keelhaul.cli._simulation import POSITIVE, supervising
from keelhaul.local.layout import lay_out, write_config
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.world import QUILLMARK, WORLDS

_FIRST_API_PORT = 7400
_MARK = "# Written by `keelhaul sim`, which replaces it unless this line is removed.\n"


@click.command(context_settings={"show_default": True})
@click.option("--servers", type=click.IntRange(1, 20_000), default=10, help="Of all models.")
@click.option(
    "--config",
    type=click.Path(dir_okay=False, path_type=Path),
    default="keelhaul.toml",
    help="Where to write the config of a cluster on this machine that uses the pool.",
)
@click.option("--nodes", type=click.IntRange(1, 32), default=3, help="Nodes in that config.")
@click.option(
    "--api-port",
    type=click.IntRange(1, 60_000),
    default=_FIRST_API_PORT,
    help="The first node's port. The nodes use 17 ports each from here on.",
)
@click.option("--world", type=click.Choice(list(WORLDS)), default=QUILLMARK.name)
@click.option("--speed", type=POSITIVE, default=1.0, help="A factor on the servers' speed.")
@click.option(
    "--tokens-per-chunk", type=click.IntRange(1), default=1, help="Unless a request asks for more."
)
@click.option("--servers-per-process", type=click.IntRange(1), default=1)
@click.option("--images", is_flag=True, help="The models take images.")
@click.option("--slots", type=click.IntRange(1), help="Replaces every model's own number.")
@click.option(
    "--kv-tokens",
    type=click.IntRange(1024),
    help="Give each server this much KV memory, a prefix cache in it, and vLLM's gauges.",
)
@click.option("--continues", is_flag=True, help="The servers heed continue_final_message.")
@click.option(
    "--host",
    "hosts",
    multiple=True,
    default=["127.0.0.1"],
    help="Repeat it to spread the pool over machines; each runs the same line with its own --part.",
)
@click.option("--part", type=click.IntRange(0), default=0, help="Which --host this is, from 0.")
@click.option("--listen", help="The address to bind, if not the host's name.")
@click.option(
    "--port",
    "first_port",
    type=click.IntRange(1, 65_535),
    help="The control port, which the servers' ports follow. Default: any that are free.",
)
@click.option(
    "--record",
    "record_dir",
    type=click.Path(file_okay=False, path_type=Path),
    help="Write a JSON line for each request into this folder.",
)
@click.option("--record-text", is_flag=True, help="Record whole texts as well as their digests.")
def command(servers: int, config: Path, nodes: int, api_port: int, **fields: Any) -> None:
    """Run a pool of simulated model servers, and write a config for it."""
    _check_placement(servers, fields["hosts"], fields["part"], fields["first_port"])
    with supervising(), suppress(KeyboardInterrupt):
        if config.exists() and not config.read_bytes().startswith(_MARK.encode()):
            raise click.ClickException(f"{config} is not ours to replace. Name another --config.")
        spec = PoolSpec.sized(servers, **fields)
        with LocalPool(spec) as pool:
            cluster = lay_out(nodes, spec.models(), first_port=api_port, workflows=spec.workflows())
            write_config(config, cluster, heading=_MARK)
            pace = f" --speed {spec.speed:g}" * (spec.speed != 1)
            pace += f" --world {spec.world_name}" * (spec.world_name != QUILLMARK.name)
            click.echo(
                f"{len(spec.placements_here())} servers are ready; control them at "
                f"{spec.control_url}. Ctrl-C stops them. Next, in other terminals:\n"
                f"  keelhaul up --config {config} --data data --new-cluster\n"
                f"  keelhaul load --config {config} --rate {spec.jobs_per_s():.3g}{pace}"
            )
            while True:
                pool.child.require_alive("The simulated pool")
                time.sleep(0.5)


def _check_placement(servers: int, hosts: tuple[str, ...], part: int, port: int | None) -> None:
    if part >= len(hosts):
        raise click.BadParameter(f"it counts the {len(hosts)} hosts from 0.", param_hint="--part")
    if port is None and len(hosts) > 1:
        raise click.UsageError("Several hosts need the same --port.")
    if port and port + math.ceil(servers / len(hosts)) > 65_530:
        raise click.BadParameter("the servers' ports would pass 65535.", param_hint="--port")
