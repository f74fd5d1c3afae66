"""The one list of things that need an operator's attention.

`keelhaul status`, the dashboard's banner and the `keelhaul_alert` metric all show this list.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import get_args

from keelhaul.api.service import WorkerReport
from keelhaul.api.shapes import ClusterStatus, NodeStatus
from keelhaul.api.totals import latest_balance
from keelhaul.config.schema import Config, Model
from keelhaul.jobs.problem import TURNED_AWAY
from keelhaul.routing.interface import HUNG, ServerLoad
from keelhaul.telemetry.alerts import Alert, Severity
from keelhaul.telemetry.counters import Counters

_SERVERS_OUT_SHARE = 0.2
# A suspect server is still `up`, but its latest requests have all failed. Hung ones are out.
# An unknown one has just passed to another process, and is `down` in seconds if it is dead.
_NOT_OUT = ("draining", "suspect", "unknown")
_LATE_SHARE = 0.1
_FAILED_SHARE = 0.02
_REFUSED_SHARE = 0.01
_SLOW_SYNC_S, _SLOW_SYNC_SHARE = 0.25, 0.05
_BUDGET_SPENT_SHARE = 0.9
_DISK_FULL_SOON_S = 6 * 3600
# A start or a fail-over moves each shard once or twice.
_ELECTIONS_A_SHARD = 4
_NAMES_SHOWN = 60
_CAUSES_SHOWN = 3


def find_alerts(
    config: Config, status: ClusterStatus, reports: Sequence[WorkerReport]
) -> list[Alert]:
    """Worst first."""
    found = [
        *_about_majority(status),
        *_about_nodes(status.nodes),
        *_about_discovery(reports),
        *_about_disks(status.nodes, reports),
        *_about_refusals(status.recent),
        *_about_jobs(status.recent),
        *_about_lateness(status.recent, sum(report.jobs_overdue for report in reports)),
        *dict.fromkeys(alert for report in reports for alert in report.alerts),
    ]
    # In a minority, the servers that other nodes watch would all look lost.
    if status.majority:
        for model in config.base_models:
            found += _about_servers(model, [s for s in status.servers if s.model == model.name])
        found += _about_quality(config, status)
        found += _about_budgets(config, reports)
    return sorted(found, key=lambda alert: get_args(Severity).index(alert.severity))


def spoken(seconds: float) -> str:
    for unit, size in (("days", 86_400), ("hours", 3600), ("minutes", 60)):
        if seconds >= 2 * size:
            return f"{seconds / size:.0f} {unit}"
    return f"{seconds:.0f} s"


def _about_majority(status: ClusterStatus) -> Iterator[Alert]:
    voters = [node for node in status.nodes if node.votes]
    up = [node for node in voters if node.state == "up"]
    saving, majority = sum(node.saves for node in up), len(voters) // 2 + 1
    if not status.majority:
        message = f"Node {status.node} reaches no majority, so it reports only itself."
        yield Alert("no_majority", "page", message, (status.node,))
    elif saving < min(majority, len(up)):
        message = "Too few nodes have a disk that takes writes, so new jobs are refused."
        yield Alert("no_majority", "page", message, (status.node,))
    elif majority == saving < len(voters):
        able = "is up" if saving == len(up) else "can save"
        message = (
            f"Only a bare majority of the nodes {able}, so one more failure stops the cluster."
        )
        if len(voters) % 2 and saving == len(up):
            message += " A node that crashes now cannot rejoin without an operator."
        yield Alert("bare_majority", "page", message)
    shards = sum(node.load.shards_led for node in status.nodes if node.load)
    if status.recent.elections_won > _ELECTIONS_A_SHARD * max(shards, 1) and status.majority:
        message = (
            f"Leaders changed {status.recent.elections_won} times in the last minute. "
            "Look for packet loss between nodes, or a node that is short of CPU."
        )
        yield Alert("leaders_changing", "ticket", message)


def _about_nodes(nodes: list[NodeStatus]) -> Iterator[Alert]:
    alike = defaultdict(list)
    for node in nodes:
        if node.state != "up" or node.detail:
            alike[node.state, node.detail].append(node.name)
    for (state, detail), names in alike.items():
        message = f"{_subject('Node', names)} {state}. {detail}".strip()
        kind = "node_impaired" if state == "up" else f"node_{state}"
        yield Alert(kind, "ticket", message, tuple(names))


def _about_discovery(reports: Sequence[WorkerReport]) -> Iterator[Alert]:
    """Two processes have differed throughout if their recent versions have none in common."""
    nodes = defaultdict[frozenset[bytes], set[str]](set)
    for report in reports:
        if report.vitals.discovered:
            nodes[report.vitals.discovered].add(report.node)
    agreeing = {
        digests: sorted({name for other in nodes if other & digests for name in nodes[other]})
        for digests in nodes
    }
    if len(agreeing) < 2:
        return
    common, usual = min(agreeing.items(), key=lambda pair: (-len(pair[1]), pair[1]))
    if odd := sorted({name for other in nodes if not other & common for name in nodes[other]}):
        message = (
            f"{_subject('Node', odd)} running with other servers than {_listed(usual)}. "
            "Make `servers_file` or `servers_dns` give the same on every machine."
        )
        yield Alert("servers_differ", "page", message, tuple(odd))


def _about_disks(nodes: list[NodeStatus], reports: Sequence[WorkerReport]) -> Iterator[Alert]:
    filling = sorted(
        (node.load.disk_full_in_s, node.name)
        for node in nodes
        if node.load is not None and node.load.disk_full_in_s is not None
    )
    if filling:
        full_in_s, name = filling[0]
        others = f", the first of {len(filling)}" if len(filling) > 1 else ""
        message = (
            f"At this rate the disk of node {name} fills in {spoken(full_in_s)}{others}. "
            "Full disks mean busy replies: add space, or lower `retention_s` with "
            "`keelhaul apply --shorten-retention`."
        )
        severity: Severity = "page" if full_in_s < _DISK_FULL_SOON_S else "ticket"
        yield Alert("disk_filling", severity, message, tuple(name for _, name in filling))
    syncs = [(report.node, report.vitals.recent.sync_duration) for report in reports]
    slow = sorted(
        {
            name
            for name, s in syncs
            if s.count_above(_SLOW_SYNC_S) > _SLOW_SYNC_SHARE * sum(s.counts)
        }
    )
    if slow:
        message = f"{_subject('Node', slow)} often waiting over {_SLOW_SYNC_S} s for the disk."
        yield Alert("disk_slow", "ticket", message, tuple(slow))


def _about_refusals(recent: Counters) -> Iterator[Alert]:
    """A wait or a read that is turned away, as by a stopping node, costs no job."""
    if (refused := recent.jobs_refused) > _REFUSED_SHARE * recent.jobs_accepted:
        every, others = recent.requests_refused, recent.others_refused
        codes = tuple(code for code in TURNED_AWAY if every.get(code, 0) > others.get(code, 0))
        message = (
            f"In the last minute {_counted(refused, 'request')} got `{'` or `'.join(codes)}`, and "
            f"the cluster accepted {_counted(recent.jobs_accepted, 'job')}."
        )
        yield Alert("requests_refused", "page", message, codes)
    if count := recent.requests_refused.get("internal", 0):
        message = f"In the last minute {_counted(count, 'request')} got 500. The logs have traces."
        yield Alert("internal_errors", "ticket", message)


def _about_jobs(recent: Counters) -> Iterator[Alert]:
    ended = recent.jobs_completed + recent.background_jobs_completed
    ended += sum(recent.jobs_failed.values())
    for code, count in recent.jobs_failed.items():
        if code != "cancelled" and count > _FAILED_SHARE * ended:
            message = (
                f"In the last minute {count:,} of {_counted(ended, 'job')} failed with `{code}`. "
                "`keelhaul jobs --status failed` lists them."
            )
            yield Alert("jobs_failing", "page", message, (code,))


def _about_lateness(recent: Counters, overdue: int) -> Iterator[Alert]:
    """Jobs that stay late for long show both as they fall due and as they end, but count once."""
    late = max(recent.jobs_completed - recent.jobs_on_time, overdue) + recent.jobs_cancelled_late
    if late > _LATE_SHARE * (decided := late + recent.jobs_on_time):
        message = (
            f"In the last minute {late:,} of {_counted(decided, 'job')} missed their deadline."
        )
        if overdue:
            message += f" Past it and still unfinished: {overdue:,}."
        yield Alert("jobs_late", "page", message)


def _about_servers(model: Model, servers: list[ServerLoad]) -> Iterator[Alert]:
    if not model.servers:
        message = f"Model {model.name} has no servers. Its file or DNS name gives none."
        yield Alert("no_servers", "page", message, (model.name,))
    by_state = defaultdict(list)
    listed = set(model.servers)
    for server in servers:
        if (server.state != "up" or server.cause) and server.url in listed:
            by_state["suspect" if server.state == "up" else server.state].append(server)
    out = sum(len(alike) for state, alike in by_state.items() if state not in _NOT_OUT)
    out += sum(server.cause == HUNG for server in by_state.get("suspect", ()))
    severity: Severity = "page" if out > _SERVERS_OUT_SHARE * len(model.servers) else "ticket"
    for state, alike in by_state.items():
        urls = [server.url for server in alike]
        message = (
            f"Model {model.name} has {len(urls)} of {len(model.servers)} servers {state}: "
            f"{_listed(urls)}."
        )
        for cause, count in Counter(s.cause for s in alike if s.cause).most_common(_CAUSES_SHOWN):
            message += f" At {count} of them: {cause.rstrip('.')}."
        is_planned = state == "draining" and len(urls) < len(model.servers)
        yield Alert(f"servers_{state}", "notice" if is_planned else severity, message, tuple(urls))
    for old, new in dict.fromkeys(server.changed_id for server in servers if server.changed_id):
        urls = [server.url for server in servers if server.changed_id == (old, new)]
        message = (
            f"Servers of model {model.name} answered as {old!r} and now answer as {new!r}: "
            f"{_listed(urls)}. If that is intended, reload a node or run `keelhaul apply`."
        )
        yield Alert("model_id_changed", "ticket", message, tuple(urls))


def _about_quality(config: Config, status: ClusterStatus) -> Iterator[Alert]:
    for load in status.models:
        if load.degraded:
            message = (
                f"Model {load.name} has got worse: its answers are judged right less often than "
                "before, and other models' are not. It now gets less work. Check what it serves."
            )
            yield Alert("model_degraded", "ticket", message, (load.name,))
        elif load.changed:
            message = (
                f"Model {load.name} has begun to write differently, though its prompts and the "
                "other models have not. It may have got worse. Check what it serves."
            )
            yield Alert("model_changed", "ticket", message, (load.name,))
    scored = {load.name for load in status.models if load.scored}
    compared = {load.name for load in status.models if load.compared}
    for model in config.base_models:
        has_run = any(
            n.load.counters.steps_committed.get(model.name) for n in status.nodes if n.load
        )
        is_unscored = model.quality == "none" or (has_run and model.name not in scored)
        if is_unscored and model.name not in compared:
            message = (
                f"Model {model.name} has no quality signal: no scores, and no final answers that "
                "were compared. Routing relies on the configured order and on feedback."
            )
            yield Alert("no_quality_signal", "notice", message, (model.name,))


def _about_budgets(config: Config, reports: Sequence[WorkerReport]) -> Iterator[Alert]:
    for name in [model.name for model in config.models if model.budget_per_day]:
        if (balance := latest_balance(name, reports)) is None:
            continue
        if not balance.budget:
            message = (
                f"Model {name} is suspended, since a recovery may have lost some of its spending. "
                "Check its bill, set `budget_per_day`, and run `keelhaul apply`."
            )
            yield Alert("spending_suspended", "ticket", message, (name,))
        elif (share := balance.spent / balance.budget) > _BUDGET_SPENT_SHARE:
            message = f"Model {name} has spent {share:.0%} of its `budget_per_day`."
            yield Alert("budget_nearly_spent", "notice", message, (name,))


def _subject(noun: str, names: Sequence[str]) -> str:
    return f"{noun} {names[0]} is" if len(names) == 1 else f"{noun}s {_listed(names)} are"


def _listed(names: Sequence[str]) -> str:
    more = f" and {len(names) - _NAMES_SHOWN} more" if len(names) > _NAMES_SHOWN else ""
    return ", ".join(names[:_NAMES_SHOWN]) + more


def _counted(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'s' * (count != 1)}"
