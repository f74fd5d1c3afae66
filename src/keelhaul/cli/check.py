"""`keelhaul check`: validate a configuration and try its model servers."""

from collections import defaultdict
from contextlib import aclosing
from pathlib import Path

import click
import msgspec
import uvloop

from keelhaul.api.strict_schemas import MALFORMED, StrictSchemas
from keelhaul.backends.inspection import Finding, inspect_servers
from keelhaul.backends.schema_limits import CHECKER_FAILED, UNREADABLE
from keelhaul.config.addresses import without_queries
from keelhaul.config.discovery import Discovery
from keelhaul.config.load import ConfigError, load_config
from keelhaul.config.rules import is_loopback
from keelhaul.config.schema import Config, split_address, with_adapters_filled_in
from keelhaul.config.tls import renew_certificates
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.errors import BucketError

URLS_SHOWN = 3
_OFFLINE_S = 2.0


class Report(msgspec.Struct, kw_only=True):
    ok: bool = False
    summary: str | None = None
    errors: list[str] = []
    warnings: list[str] = []
    servers: list[Finding] = []
    # None if there is none, or it was not tried.
    bucket_passed: bool | None = None


@click.command()
@click.option(
    "--config", "path", required=True, type=click.Path(path_type=Path), help="The TOML file."
)
@click.option("--offline", is_flag=True, help="Check the file alone, and contact no server.")
@click.option(
    "--timeout",
    "timeout_s",
    type=click.FloatRange(min=0, min_open=True),
    default=30,
    show_default=True,
    help="Seconds that each server has for its trial request.",
)
@click.option("--json", "as_json", is_flag=True, help="Print the findings as JSON.")
def command(path: Path, offline: bool, timeout_s: float, as_json: bool) -> None:
    """Validate a config file, and try its model servers and its bucket.

    Each server is asked for its models and for an answer of a few tokens, and is probed for how it
    treats tools and tenants' caches. Exits 1 on any error.
    """
    report = Report()
    try:
        config = load_config(path)
        renew_certificates(config)
    except ConfigError as error:
        report.errors.append(str(error))
    else:
        discovery = Discovery()
        discovery.refresh(config, _OFFLINE_S if offline else None)
        config, unreadable = discovery.apply(config), discovery.errors(config).values()
        report.errors = uvloop.run(_workflow_errors(config))
        if not report.errors:
            report.summary = f"{path} is valid: {_contents(config)}"
        report.warnings = _warnings(config)
        # A node takes the file all the same, and a reload that revokes a key must not wait.
        (report.warnings if offline else report.errors).extend(unreadable)
        if not offline:
            models = tuple(with_adapters_filled_in(config.models))
            has_tenants = any(key.tenant is not None for key in config.keys)
            report.servers = uvloop.run(inspect_servers(models, timeout_s, has_tenants=has_tenants))
            for finding in report.servers:
                finding.url = without_queries(finding.url)
            _try_bucket(config, report)
    report.ok = not report.errors and not any(finding.errors for finding in report.servers)
    if as_json:
        click.echo(msgspec.json.format(msgspec.json.encode(report)))
    else:
        _show(report)
    raise SystemExit(0 if report.ok else 1)


async def _workflow_errors(config: Config) -> list[str]:
    """Unlike the API, this waits for each verdict, and passes no schema that has none."""
    async with aclosing(StrictSchemas("own schemas")) as schemas:
        return [
            f"workflow {workflow.name}: {_explained(cause)}"
            for workflow in config.workflows
            if (cause := await schemas.obstacle(workflow.steps, None))
        ]


def _explained(cause: str) -> str:
    if cause == UNREADABLE:
        return MALFORMED
    reason = "the checker failed" if cause == CHECKER_FAILED else "they are too large or too deep"
    return f"its `strict` schemas could not be checked, since {reason}"


def _try_bucket(config: Config, report: Report) -> None:
    try:
        if config.archive is not None:
            Bucket.of(config.archive).try_out()
            report.bucket_passed = True
    except BucketError as error:
        report.bucket_passed = False
        report.errors.append(f"archive: the bucket cannot be used: {error}")


def _contents(config: Config) -> str:
    counts = {
        "node": len(config.nodes),
        "model": len(config.models),
        "server": sum(len(model.servers) for model in config.models),
        "key": len(config.keys),
        "workflow": len(config.workflows),
        **({"bucket": 1} if config.archive else {}),
    }
    return ", ".join(f"{count} {noun}{'s' * (count != 1)}" for noun, count in counts.items())


def _warnings(config: Config) -> list[str]:
    warnings = []
    if config.tls is None and not all(is_loopback(split_address(n.api)[0]) for n in config.nodes):
        warnings.append("without [tls], keys and job text cross the network unencrypted")
    if config.keys and all(key.tenant is not None for key in config.keys):
        warnings.append("every key has a tenant, so nobody can see the cluster or its metrics")
    if len(config.nodes) == 2:
        warnings.append("2 nodes stop working if either fails; 3 survive the loss of one")
    warnings += [
        f"every server of the model {model.name} is draining"
        for model in config.models
        if model.servers and set(model.servers) <= set(model.draining)
    ]
    return warnings


def _show(report: Report) -> None:
    if report.summary:
        click.echo(report.summary)
    for error in report.errors:
        click.echo(f"error: {error}", err=True)
    for warning in report.warnings:
        click.echo(f"warning: {warning}")
    by_model = defaultdict(list)
    for finding in report.servers:
        by_model[finding.model].append(finding)
    for model, findings in by_model.items():
        working = sum(not finding.errors for finding in findings)
        click.echo(f"{model}: {working} of {len(findings)} servers passed")
        _show_grouped(findings)
    if report.bucket_passed:
        click.echo("archive: the bucket passed")


def _show_grouped(findings: list[Finding]) -> None:
    """One mistake in the file shows at every server, so say it once."""
    urls_by_problem = defaultdict(list)
    for finding in findings:
        for level, problems in (("error", finding.errors), ("warning", finding.warnings)):
            for problem in problems:
                urls_by_problem[level, problem].append(finding.url)
    for (level, problem), urls in sorted(urls_by_problem.items()):
        more = f" and {len(urls) - URLS_SHOWN} more" if len(urls) > URLS_SHOWN else ""
        click.echo(f"  {level}: {', '.join(urls[:URLS_SHOWN])}{more}: {problem}")
