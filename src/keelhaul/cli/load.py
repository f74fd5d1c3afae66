from pathlib import Path
from typing import Any

import click
import msgspec
from rich.console import Console
from yarl import URL

from keelhaul.cli._simulation import POSITIVE, Number, supervising
from keelhaul.config.addresses import api_url
from keelhaul.config.load import load_config
from keelhaul.config.schema import Tls
from keelhaul.jobs.request import MAX_STEPS
from keelhaul.sim.load.display import figures, figures_table, progress_line, timeline_table
from keelhaul.sim.load.plan import IMAGE_BYTES
from keelhaul.sim.load.run import LoadPlan, LoadRun
from keelhaul.sim.world import QUILLMARK, WORLDS

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_SECONDS = Number(0, 1e6)


@click.command(context_settings={"show_default": True})
@click.option("--config", type=_FILE, help="Take the nodes and an operator's key from this file.")
@click.option("--url", "urls", multiple=True, help="A node's API. Repeat it for each node.")
@click.option("--key", "token", envvar="KEELHAUL_KEY", show_envvar=True, help="An operator's key.")
@click.option("--rate", "jobs_per_s", type=POSITIVE, required=True, help="Jobs a second.")
@click.option("--duration", "duration_s", type=POSITIVE, default=60.0, help="Seconds of offers.")
@click.option("--drain", "drain_s", type=_SECONDS, default=920.0, help="Longest wait after them.")
@click.option("--warmup", "warmup_s", type=_SECONDS, default=0.0, help="Also report without it.")
@click.option("--interval", "interval_s", type=Number(0.1), default=10.0, help="Of the timeline.")
@click.option("--world", "world_name", type=click.Choice(list(WORLDS)), default=QUILLMARK.name)
@click.option("--speed", type=POSITIVE, default=1.0, help="The same as the servers'.")
@click.option("--seed", type=int, default=1, help="Chooses the jobs and their times.")
@click.option("--follow", type=click.Choice(["poll", "events", "feed"]), default="poll")
@click.option("--labelled", type=Number(0, 1), default=0.0, help="The share that gets feedback.")
@click.option("--background", is_flag=True, help="Submit background jobs, as the tenant batch.")
@click.option("--processes", type=click.IntRange(1, 256), help="Default: follows the rate.")
@click.option("--steps", type=click.IntRange(1, MAX_STEPS), help="Give every job this many.")
@click.option("--input-chars", type=click.IntRange(1, 1 << 24), help="Give every input this size.")
@click.option(
    "--most-input-chars", type=click.IntRange(1, 1 << 24), help="Spread inputs up to this size."
)
@click.option("--chats", type=Number(0, 1), default=0.0, help="The share sent as live chats.")
@click.option("--graphs", type=Number(0, 1), default=0.0, help="The share with items and a loop.")
@click.option("--sessions", type=Number(0, 1), default=0.0, help="The share sent a step at a time.")
@click.option("--images", type=Number(0, 1), default=0.0, help="The share that holds an image.")
@click.option(
    "--image-bytes", type=click.IntRange(1, 1 << 24), default=IMAGE_BYTES, help="Of each."
)
@click.option("--one-tenant", is_flag=True, help="One tenant sends everything.")
@click.option("--skips", is_flag=True, help="Jobs skip `revise` after a `check` that passes.")
@click.option("--json", "as_json", is_flag=True, help="Print the results as JSON.")
def command(config: Path | None, urls: tuple[str, ...], as_json: bool, **fields: Any) -> None:
    """Offer simulated jobs to a cluster at a set rate, and grade every one.

    The cluster must use the servers of `keelhaul sim`. Exits 1 if a job was lost, a chain of
    outputs was broken, or no job completed.
    """
    if fields["most_input_chars"] and not fields["input_chars"]:
        raise click.UsageError("--most-input-chars needs --input-chars, which is the least.")
    if round(sum(fields[name] for name in ("chats", "graphs", "sessions", "images")), 9) > 1:
        raise click.UsageError("--chats, --graphs, --sessions and --images add up to more than 1.")
    with supervising():
        plan = LoadPlan(**fields | _target(config, urls, fields["token"]))
        with LoadRun(plan) as run:
            for elapsed_s in run.ticks(max(2.0, plan.duration_s / 30)):
                click.echo(progress_line(elapsed_s, run.so_far()), err=True)
            report = run.report()
    if as_json:
        click.echo(msgspec.json.encode(report))
    else:
        Console(markup=False).print(timeline_table(report), figures_table(figures(report)))
    if not report.kept_promises:
        raise click.ClickException(
            "Jobs were lost or repeated, or their chains of outputs were broken."
        )
    if not report.total.completed:
        raise click.ClickException("No job completed.")


def _trusted(tls: Tls) -> str | None:
    """Without an authority, the nodes may share one self-signed certificate."""
    return tls.authority or (tls.certificate if Path(tls.certificate).exists() else None)


def _target(path: Path | None, urls: tuple[str, ...], token: str | None) -> dict[str, Any]:
    target: dict[str, Any] = {"urls": [url if "://" in url else f"http://{url}" for url in urls]}
    if path:
        config = load_config(path)
        operators = (key.token for key in config.keys if key.tenant is None)
        target = {
            "urls": target["urls"] or [api_url(config, node) for node in config.nodes],
            "token": token or next(operators, None),
            "authority": _trusted(config.tls) if config.tls else None,
            "model_ids": {model.name: model.model or model.name for model in config.models},
        }
    if not target["urls"]:
        raise click.UsageError("Name the cluster with --config or --url.")
    for url in target["urls"]:
        try:
            valid = URL(url).scheme in ("http", "https") and URL(url).host
        except ValueError:
            valid = False
        if not valid:
            raise click.BadParameter(f"{url} is not an HTTP address.", param_hint="--url")
    return target
