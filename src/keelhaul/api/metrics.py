"""This node's figures as Prometheus text. Only the `tenant` label may come from a client."""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import accumulate

from aiohttp import web
from prometheus_client import generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from keelhaul.api.call import Call
from keelhaul.api.cluster import survey
from keelhaul.api.service import WorkerReport
from keelhaul.api.shapes import ClusterStatus, NodeStatus
from keelhaul.api.totals import model_totals, node_total
from keelhaul.config.addresses import without_queries
from keelhaul.config.schema import Config
from keelhaul.jobs.problem import TURNED_AWAY
from keelhaul.routing.interface import ModelLoad
from keelhaul.telemetry.alerts import Alert
from keelhaul.telemetry.bucket import bucket_total
from keelhaul.telemetry.counters import BUCKETS_S, model_and_tenant

_COUNTERS = {
    "jobs_accepted": "Jobs saved on a majority.",
    "jobs_completed": "Normal jobs that ended with an output.",
    "background_jobs_completed": "Background jobs that ended with an output.",
    "jobs_on_time": "Normal jobs completed within their deadline.",
    "elections_won": "Times that this node became the leader of a log.",
    "slots_moved": "Slots that the dealer took from an executor that was still attached.",
}
_LABELLED_COUNTERS = {
    "jobs_failed": ("code", "Jobs that ended with an error."),
    "requests_refused": ("code", "Error replies of the API."),
    "steps_committed": ("model", "Steps whose output was committed."),
    "output_tokens": ("model", "Tokens in committed outputs."),
    "judge_requests": ("model", "Requests that asked this model to grade an output."),
    "turns_placed": ("place", "Jobs with a long prompt: sent to their home, or why they were not."),
    "attempts_failed": ("fault", "Requests to model servers that failed."),
}
_USAGE_COUNTERS = {
    "prompt_tokens_used": "Prompt tokens of all attempts, discarded ones included.",
    "output_tokens_used": "Output tokens of all attempts, discarded ones included.",
}
_HISTOGRAMS = {
    "job_duration": "From a normal job's acceptance to its end.",
    "commit_duration": "From proposing a record to a majority having it.",
    "sync_duration": "One write and fsync of the log.",
}
_MODEL_GAUGES = {
    "slots": "Server slots that this node holds.",
    "running": "Requests running from this node.",
    "waiting": "Steps waiting here for a slot.",
    "reserved_tokens": "Predicted output still to come from this node's requests.",
    "price": "The congestion price that routing charges.",
    "scored": "1 if outputs arrive with a score.",
    "compared": "1 if outputs' final answers are being compared.",
    "degraded": "1 if outputs have become worse than they were.",
    "changed": "1 if outputs have lately begun to read differently.",
}
_BUDGET_GAUGES = {
    "spent": "What a paid model has cost the whole cluster in the last 24 hours.",
    "budget_per_day": "The most that it may cost in any 24 hours.",
}
# Present from the start, so that an alert on their rate sees the first one.
_FROM_ZERO = {"requests_refused": (*TURNED_AWAY, "internal")}


async def scrape(call: Call) -> web.Response:
    service = call.service
    status, everyone = await survey(service)
    reports = [report for report in everyone if report.node == service.name]
    families = [
        _gauge("ready", "1 if this node can accept jobs.", status.ready),
        _peers(status.nodes),
        _alerts(status.alerts),
        _servers(status, everyone),
        _servers_wanted(status),
        *_budgets(status.models),
        *_models(model_totals(service.config, reports)),
        *(_node(service.config, reports) if reports else ()),
        *_counters(reports),
        *_histograms(reports),
    ]
    return web.Response(
        body=generate_latest(_Snapshot(families)),
        headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"},
    )


@dataclass
class _Snapshot(Collector):
    families: list[Metric]

    def collect(self) -> Iterable[Metric]:
        return self.families


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"keelhaul_{name}", meaning, value)


def _peers(nodes: list[NodeStatus]) -> Metric:
    family = GaugeMetricFamily("keelhaul_nodes", "Nodes as this one sees them.", labels=["state"])
    for state in ("up", "down", "recovering"):
        family.add_metric([state], sum(node.state == state for node in nodes))
    return family


def _alerts(alerts: list[Alert]) -> Metric:
    family = GaugeMetricFamily(
        "keelhaul_alert",
        "1 for each thing that `keelhaul status` warns of.",
        labels=["kind", "severity", "subject"],
    )
    series = [
        (alert.kind, alert.severity, without_queries(subject))
        for alert in alerts
        for subject in alert.subjects or ("",)
    ]
    for labels in dict.fromkeys(series):
        family.add_metric(labels, 1)
    return family


def _servers(status: ClusterStatus, reports: list[WorkerReport]) -> Metric:
    """Several nodes watch a server, so only one counts it, and the sum over nodes is right."""
    family = GaugeMetricFamily(
        "keelhaul_servers", "Model servers, each counted by one node.", labels=["model", "state"]
    )
    if not status.majority:
        return family
    counts = Counter({(m.name, state): 0 for m in status.models for state in ("up", "down")})
    stopping = {report.node for report in reports if report.is_stopping}
    up = [node.name for node in status.nodes if node.load and node.state == "up"]
    if min(up, key=lambda name: (name in stopping, name), default=None) == status.node:
        counts.update((server.model, server.state) for server in status.servers)
    for labels, count in counts.items():
        family.add_metric(labels, count)
    return family


def _budgets(models: list[ModelLoad]) -> Iterator[Metric]:
    for name, meaning in _BUDGET_GAUGES.items():
        family = GaugeMetricFamily(f"keelhaul_model_{name}", meaning, labels=["model"])
        for model in models:
            if model.budget_per_day is not None and model.spent is not None:
                family.add_metric([model.name], getattr(model, name))
        yield family


def _servers_wanted(status: ClusterStatus) -> Metric:
    meaning = "Servers that the whole cluster's traffic wants. Every node gives the same figure."
    family = GaugeMetricFamily("keelhaul_model_servers_wanted", meaning, labels=["model"])
    for model, count in status.servers_wanted.items():
        family.add_metric([model], count)
    return family


def _models(models: list[ModelLoad]) -> Iterator[Metric]:
    for name, meaning in _MODEL_GAUGES.items():
        family = GaugeMetricFamily(f"keelhaul_model_{name}", meaning, labels=["model"])
        for model in models:
            family.add_metric([model.name], getattr(model, name))
        yield family


def _node(config: Config, reports: list[WorkerReport]) -> Iterator[Metric]:
    load = node_total(config, reports)
    yield _gauge("shards_owned", "Replicated logs that this node leads.", load.shards_led)
    yield _gauge(
        "jobs_in_flight", "Jobs that this node runs or has yet to place.", load.jobs_in_flight
    )
    # A runner has no disk, which must not read as a full one.
    if reports[0].is_runner:
        return
    waiting = load.background_jobs_waiting
    yield _gauge("background_jobs_waiting", "Background jobs that no executor has yet.", waiting)
    yield _gauge(
        "backfill_jobs_left", "Ended jobs still to copy, roughly.", load.backfill_jobs_left
    )
    if bucket := bucket_total(report.bucket for report in reports):
        yield _gauge(
            "bucket_bytes", "Text in the bucket, of the logs led here.", bucket.stored_bytes
        )
        yield _gauge(
            "bucket_erasures_due", "Deleted jobs that are still there.", bucket.erasures_due
        )
    yield _gauge("disk_free_bytes", "Free space under the data folder.", load.disk_free_bytes)
    full_in_s = float("inf") if load.disk_full_in_s is None else load.disk_full_in_s
    yield _gauge("disk_full_in_seconds", "When the disk fills at this rate.", full_in_s)


def _counters(reports: list[WorkerReport]) -> Iterator[Metric]:
    """Kept by worker: a sum would dip when one reports late, and a dip reads as a restart."""
    cpu = CounterMetricFamily("keelhaul_cpu_seconds", "CPU time used.", labels=["worker"])
    for report in reports:
        cpu.add_metric([str(report.worker)], report.cpu_s)
    yield cpu
    copied = CounterMetricFamily(
        "keelhaul_backfill_jobs_copied", "Ended jobs copied from other nodes.", labels=["worker"]
    )
    for report in reports:
        copied.add_metric([str(report.worker)], report.backfill_jobs_copied)
    yield copied
    for name, meaning in _COUNTERS.items():
        family = CounterMetricFamily(f"keelhaul_{name}", meaning, labels=["worker"])
        for report in reports:
            family.add_metric([str(report.worker)], getattr(report.counters, name))
        yield family
    for name, (label, meaning) in _LABELLED_COUNTERS.items():
        family = CounterMetricFamily(f"keelhaul_{name}", meaning, labels=[label, "worker"])
        for report in reports:
            counts = dict.fromkeys(_FROM_ZERO.get(name, ()), 0) | getattr(report.counters, name)
            for key, count in counts.items():
                family.add_metric([key, str(report.worker)], count)
        yield family
    for name, meaning in _USAGE_COUNTERS.items():
        labels = ["model", "tenant", "worker"]
        family = CounterMetricFamily(f"keelhaul_{name}", meaning, labels=labels)
        for report in reports:
            for key, count in getattr(report.counters, name).items():
                family.add_metric([*model_and_tenant(key), str(report.worker)], count)
        yield family


def _histograms(reports: list[WorkerReport]) -> Iterator[Metric]:
    bounds = [*map(str, BUCKETS_S), "+Inf"]
    for name, meaning in _HISTOGRAMS.items():
        family = HistogramMetricFamily(f"keelhaul_{name}_seconds", meaning, labels=["worker"])
        for report in reports:
            histogram = getattr(report.counters, name)
            buckets = list(zip(bounds, accumulate(histogram.counts), strict=True))
            family.add_metric([str(report.worker)], buckets, sum(histogram.sums_s))
        yield family
