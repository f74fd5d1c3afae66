"""Summing what each worker reports into one view of servers, models and nodes."""

from collections import Counter, defaultdict
from collections.abc import Sequence

from keelhaul.api.service import WorkerReport
from keelhaul.api.shapes import NodeLoad
from keelhaul.config.schema import Config
from keelhaul.money.amounts import UNITS, Balance
from keelhaul.routing.interface import ModelLoad, ServerLoad
from keelhaul.telemetry.counters import combine

# A job may wait this long for its segment to be sealed and uploaded.
_OFFLOADING_S = 600


def server_totals(config: Config, reports: Sequence[WorkerReport]) -> list[ServerLoad]:
    """Every configured server once, then any removed one that still runs a request."""
    parts: dict[tuple[str, str], list[ServerLoad]] = {
        (url, model.name): [] for model in config.models for url in model.servers
    }
    for report in reports:
        for server in report.servers:
            if server.running or (server.url, server.model) in parts:
                parts.setdefault((server.url, server.model), []).append(server)
    return [_server_total(url, model, found) for (url, model), found in parts.items()]


def _server_total(url: str, model: str, parts: list[ServerLoad]) -> ServerLoad:
    state = _agreed_state([part.state for part in parts])
    return ServerLoad(
        url=url,
        model=model,
        state=state,
        running=sum(part.running for part in parts),
        reserved_tokens=sum(part.reserved_tokens for part in parts),
        cause=next((part.cause for part in parts if part.cause and part.state == state), ""),
        changed_id=next((part.changed_id for part in parts if part.changed_id), None),
        prompt_tokens=sum(part.prompt_tokens for part in parts),
        kv_tokens=next((part.kv_tokens for part in parts if part.kv_tokens), None),
    )


def _agreed_state(states: list[str]) -> str:
    states = [state for state in states if state != "unknown"]
    if len(states) <= 1:
        return states[0] if states else "unknown"
    # A worker that cannot reach a server knows less about it than one that can.
    heard = Counter(state for state in states if state != "down")
    return heard.most_common(1)[0][0] if heard else "down"


def model_totals(config: Config, reports: Sequence[WorkerReport]) -> list[ModelLoad]:
    parts = defaultdict(list)
    for report in reports:
        for load in report.models:
            parts[load.name].append(load)
    totals = [_model_total(model.name, parts[model.name]) for model in config.base_models]
    for total, model in zip(totals, config.base_models, strict=True):
        if model.cost is not None:
            balance = latest_balance(model.name, reports)
            total.spent = None if balance is None else balance.spent / UNITS
            total.budget_per_day = model.budget_per_day
    return totals


def latest_balance(name: str, reports: Sequence[WorkerReport]) -> Balance | None:
    heard = (report.balances[name] for report in reports if name in report.balances)
    return max(heard, key=lambda balance: (balance.revision, balance.spent), default=None)


def _model_total(name: str, parts: list[ModelLoad]) -> ModelLoad:
    slots = sum(part.slots for part in parts)
    measured = [part for part in parts if part.tokens_per_s]
    return ModelLoad(
        name=name,
        slots=slots,
        running=sum(part.running for part in parts),
        waiting=sum(part.waiting for part in parts),
        reserved_tokens=sum(part.reserved_tokens for part in parts),
        price=sum(part.price * part.slots for part in parts) / max(slots, 1),
        tokens_per_s=sum(part.tokens_per_s for part in measured) / max(len(measured), 1),
        scored=any(part.scored for part in parts),
        compared=any(part.compared for part in parts),
        # Each executor judges for itself, and among many, one will be wrong now and then.
        degraded=3 * sum(part.slots for part in parts if part.degraded) >= max(slots, 1),
        changed=3 * sum(part.slots for part in parts if part.changed) >= max(slots, 1),
    )


def node_total(config: Config, workers: Sequence[WorkerReport]) -> NodeLoad:
    forecasts = [w.disk_full_in_s for w in workers if w.disk_full_in_s is not None]
    # Growth stops when old jobs expire or leave for the bucket, so a later date never comes.
    kept_s = config.cluster.retention_s
    if config.archive and all(a.kind != "bucket_failing" for w in workers for a in w.alerts):
        kept_s = min(kept_s, config.archive.local_s + _OFFLOADING_S)
    return NodeLoad(
        workers=len(workers),
        shards_led=sum(worker.shards_led for worker in workers),
        jobs_in_flight=sum(worker.jobs_in_flight for worker in workers),
        cpu_s=sum(worker.cpu_s for worker in workers),
        # Workers share the disk, and one that keeps no partition reports 0.
        disk_free_bytes=max(worker.disk_free_bytes for worker in workers),
        disk_full_in_s=min((s for s in forecasts if s < kept_s), default=None),
        backfill_jobs_left=sum(worker.backfill_jobs_left for worker in workers),
        background_jobs_waiting=sum(worker.background_jobs_waiting for worker in workers),
        counters=combine([worker.counters for worker in workers]),
    )
