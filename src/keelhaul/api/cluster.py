"""What operators and load balancers ask about the cluster."""

import asyncio
import time
from contextlib import suppress

from aiohttp import web

from keelhaul.api import replies
from keelhaul.api.alerts import find_alerts
from keelhaul.api.call import Call
from keelhaul.api.last_minute import machines_lacking, recent_s, recent_total
from keelhaul.api.parsing import decode_query
from keelhaul.api.service import ClusterHealth, NodeState, Service, WorkerReport
from keelhaul.api.shapes import ClusterStatus, Health, Members, NodeStatus, Pool, ReadyQuery, Runner
from keelhaul.api.totals import model_totals, node_total, server_totals
from keelhaul.jobs.full_disks import stops_only_new_jobs
from keelhaul.jobs.problem import Problem, unavailable
from keelhaul.telemetry.bucket import bucket_total
from keelhaul.telemetry.counters import BUCKETS_S

# Other nodes' processes connect within this time of a node's becoming ready.
_AGREEING_S = 1.0


async def alive(call: Call) -> web.Response:
    return replies.json(Health("alive", call.service.name))


async def ready(call: Call) -> web.Response:
    is_stopping, query = call.shared.stopping, decode_query(call.http.query, ReadyQuery)
    cause = "This node is stopping." if is_stopping else (await call.service.health()).unready
    if query.ignore == "room" and stops_only_new_jobs(cause):
        cause = None
    if cause is not None:
        # This is returned and not raised, since a load balancer's probe must not count as a refused
        # request.
        return replies.refusal(Problem(503, "unavailable", cause))
    return replies.json(Health("ready", call.service.name))


async def members(call: Call) -> web.Response:
    health = await call.service.health()
    runners, settings = [Runner(api) for api in health.runners], call.service.settings.committed
    version = settings.version if settings else 0
    return replies.json(Members(health.nodes, runners, version, call.service.partitions))


async def pool(call: Call) -> web.Response:
    service = call.service
    health, reports = await asyncio.gather(service.health(), service.reports(whole_cluster=True))
    if not _is_majority(health.nodes, reports):
        raise unavailable("No majority of the nodes answered.")
    heard = {report.node for report in reports}
    missing = [node.name for node in health.nodes if node.name not in heard]
    late = [runner for runner in health.runners if runner not in heard]
    return replies.json(Pool(server_totals(service.config, reports), missing, late))


async def status(call: Call) -> web.Response:
    return replies.json((await survey(call.service))[0])


async def survey(service: Service) -> tuple[ClusterStatus, list[WorkerReport]]:
    """The cluster as this node sees it, and the reports that this rests on."""
    health, reports = await _health_and_reports(service)
    states = health.nodes
    # An operator needs the status most when the majority is gone.
    if not (majority := _is_majority(states, reports)):
        reports = await service.reports(whole_cluster=False)
    runners = {report.node for report in reports if report.is_runner}
    machines = []
    for state in [*states, *(NodeState(name, "up") for name in sorted(runners))]:
        workers = [report for report in reports if report.node == state.name]
        load = node_total(service.config, workers) if workers else None
        machines.append(
            NodeStatus(state.name, state.state, state.detail, state.votes, state.saves, load)
        )
    summary = ClusterStatus(
        node=service.name,
        ready=health.unready is None,
        majority=majority,
        nodes=machines[: len(states)],
        runners=machines[len(states) :],
        models=model_totals(service.config, reports),
        servers=server_totals(service.config, reports),
        buckets_s=BUCKETS_S,
        recent=recent_total(reports),
        recent_s=recent_s(reports),
        recent_lacks=machines_lacking([machine.name for machine in machines], reports),
    )
    summary.bucket = bucket_total(report.bucket for report in reports)
    guard, now = service.scale_down_guard, time.monotonic()
    if {*(node.name for node in states), *health.runners} - {report.node for report in reports}:
        guard.note_fault(now)
    if majority:
        demands = {(report.node, report.worker): report.vitals.slots_demanded for report in reports}
        models = service.config.models
        summary.servers_wanted = guard.servers_wanted(now, models, demands, summary.models)
    summary.alerts = find_alerts(service.config, summary, reports)
    summary.warnings = [alert.message for alert in summary.alerts]
    return summary, reports


async def _health_and_reports(service: Service) -> tuple[ClusterHealth, list[WorkerReport]]:
    """The two can straddle a start or a stop, so a ready node with no majority looks again."""
    until = asyncio.get_running_loop().time() + _AGREEING_S
    health, reports = await asyncio.gather(service.health(), _reports_if_any(service))
    with suppress(TimeoutError):
        async with asyncio.timeout_at(until):
            while health.unready is None and not _is_majority(health.nodes, reports):
                await asyncio.sleep(_AGREEING_S / 5)
                health, reports = await asyncio.gather(service.health(), _reports_if_any(service))
    return health, reports


def _is_majority(nodes: list[NodeState], reports: list[WorkerReport]) -> bool:
    """Counts those that answered, since just after a cut the others still look up."""
    voters = {node.name for node in nodes if node.votes}
    return 2 * len(voters & {r.node for r in reports if not r.is_runner}) > len(voters)


async def _reports_if_any(service: Service) -> list[WorkerReport]:
    try:
        return await service.reports(whole_cluster=True)
    except Problem:
        return []
