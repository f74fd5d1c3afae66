"""The choice of a server within a model, by predicted tokens in flight and by prefix caches."""

import math
from random import Random

from keelhaul.routing.pool.crashes import MAX_CRASHES
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import SILENCE_S, Choice, Step

SERVERS_COMPARED = 4
# A server this close to its model's usual speed counts as equal, so that equals share the work.
SPEED_TOLERANCE = 1.25
TOO_SLOW_FOR_HASTE = 1.6
# This multiplies the cost of a server that has gone silent, or that keeps failing the step's
# tenant.
SUSPICION_PENALTY = 4.0
# Reading a prompt again on another server also pushes others' prefixes out of its cache.
EVICTION_FACTOR = 2.0
# Every job's prompt must be read once. Reading it again only takes capacity, and counts for more.
REREADING_FACTOR = 4.0
# Where timing shows no gain from a cache, hosted models still bill cached text at a discount.
LEAST_SAVED_S = 5e-6
# A step waits for a warm server for at most this many of the usual gaps between its free slots.
MOST_GAPS = 8


def stall_s(step: Step, model: ModelState, cached_chars: float) -> float:
    """The time that the other requests on a server lose, in all, while it reads this prompt."""
    prefill = model.speed.prefill
    reading_s = prefill.char_s * step.prompt_chars - prefill.saved_s * cached_chars
    return reading_s * _neighbours(model) * (REREADING_FACTOR if step.index or step.attempts else 1)


def pick(now: float, step: Step, choice: Choice, rng: Random) -> Server | None:
    """The free server on which the step costs least, or None if it had better wait for another."""
    model, step.is_too_hurried = choice.model, False
    if step.awaited is not None:
        server, until = step.awaited
        if now < until and server.model is model and server.counted_slots:
            return server if server.is_open else None
    best = full = None
    best_s = full_s = math.inf
    for server, cost_s in _candidates(now, step, choice, rng).items():
        if server.is_open:
            if cost_s < best_s:
                best, best_s = server, cost_s
        elif cost_s < full_s:
            full, full_s = server, cost_s
    if best is None:
        return None
    if full is not None and step.awaited is None:
        gap_s = model.speed.step_s / full.slots
        patience_s = min(best_s - full_s, MOST_GAPS * gap_s, _own_patience_s(step, full))
        if patience_s > gap_s:
            step.awaited = full, now + patience_s
            return None
    if best.slowness > TOO_SLOW_FOR_HASTE and len(model.servers) > 1:
        # A step in a hurry waits for another slot, but for less time than this one would cost.
        least = min([each.slowness for each in model.servers if each.counted_slots], default=1.0)
        extra_s = (best.slowness - max(least, 1.0)) * choice.seconds
        if extra_s > step.spare_s and now - step.ready_at < extra_s / 2:
            step.is_too_hurried = True
            return None
    return best


def _candidates(now: float, step: Step, choice: Choice, rng: Random) -> dict[Server, float]:
    """A few free servers and any warm ones, even if those are full, each with its cost."""
    model, prefix = choice.model, step.job.prefix
    if step.is_choosy:
        servers = _open_for_retry(now, step, choice)
        return _costs(now, step, choice, _sample(_packed(now, step, servers) or servers, rng))
    if step.job.footprint is not None and (servers := _packed(now, step, model.open)):
        return _costs(now, step, choice, _sample(servers, rng))
    if prefix is None:
        return _costs(now, step, choice, _sample(model.open, rng))
    costs = _costs(now, step, choice, prefix.own_servers(model))
    # No other server can do better than an idle one that has all that other jobs share.
    bound_s = choice.tokens * model.speed.token_s - _worth_s(model) * prefix.shared_chars(model)
    for server, cost_s in costs.items():
        if server.is_open and cost_s < bound_s:
            return costs
    return costs | _costs(
        now, step, choice, _sample(model.open, rng) + prefix.others_servers(model)
    )


def _packed(now: float, step: Step, servers: list[Server]) -> list[Server]:
    """Those of the free servers that keep the step's job on the fewest, if it has spread enough."""
    footprint = step.job.footprint
    if footprint is None or not footprint.is_spread:
        return []
    if sum([len(model.servers) for model in step.job.permits.models]) <= MAX_CRASHES:
        return []
    sound = [s for s in servers if s.slowness <= TOO_SLOW_FOR_HASTE and not s.breaker.strikes]
    if any(run.stalled for run in step.runs):
        # A server where the job's other steps are silent too may be just as hung.
        sound = [s for s in sound if s not in footprint.runs or s.is_streaming(now - SILENCE_S)]
    if reached := [server for server in sound if server in footprint.runs]:
        return reached
    free = {server: server.slots - server.occupied - len(server.runs) for server in sound}
    most = max(free.values(), default=0)
    return [server for server in sound if free[server] == most]


def _costs(now: float, step: Step, choice: Choice, servers: list[Server]) -> dict[Server, float]:
    """The step's seconds on each server, apart from what is the same on all."""
    prefix, token_s, costs = step.job.prefix, choice.model.speed.token_s, {}
    worth_s = 0.0 if prefix is None else _worth_s(choice.model)
    for server in servers:
        # Even an empty server takes the step's own time, which load can about double.
        load = server.reserved_tokens / server.slots
        # A slow one counts as full, so that it is a last resort even for a short step.
        load = 1.0 if server.slowness > TOO_SLOW_FOR_HASTE else load / (load + choice.tokens)
        cost_s = choice.tokens * token_s * (1 + load)
        if server.slowness > SPEED_TOLERANCE:
            cost_s *= server.slowness / SPEED_TOLERANCE
        if server.reading_until > now:
            cost_s += server.reading_until - now
        is_silent = server.awaited_at < now - SILENCE_S / 2 and (server.runs or step.runs)
        breaker = server.breaker
        if is_silent or (breaker.strikes and breaker.is_failing_for(now, step.job.tenant)):
            cost_s *= SUSPICION_PENALTY
        elif prefix is not None:
            cost_s -= worth_s * prefix.match(server)[0]
        costs[server] = cost_s
    return costs


def _neighbours(model: ModelState) -> float:
    """The other requests on one of the model's servers, on average."""
    return (model.config.slots - 1) * model.running / (model.slots or math.inf)


def _worth_s(model: ModelState) -> float:
    """What one cached character saves a step and its neighbours."""
    saved_s = max(model.speed.prefill.saved_s, LEAST_SAVED_S)
    return saved_s * (1 + EVICTION_FACTOR * _neighbours(model))


def _own_patience_s(step: Step, warm: Server) -> float:
    """A step in a hurry waits no longer than the cache would save the step itself."""
    assert step.job.prefix is not None
    return max(step.spare_s, warm.model.speed.prefill.saved_s * step.job.prefix.match(warm)[0])


def _sample(servers: list[Server], rng: Random) -> list[Server]:
    """Starts at a random server, to break ties fairly. Of a large pool only a sample is taken."""
    start = int(rng.random() * len(servers))
    if len(servers) > 2 * SERVERS_COMPARED:
        stride = len(servers) // SERVERS_COMPARED
        return [servers[start - n * stride] for n in range(SERVERS_COMPARED)]
    return servers[start:] + servers[:start]


def _open_for_retry(now: float, step: Step, choice: Choice) -> list[Server]:
    """The free servers that have not failed the step, with the fewest suspects of a crash."""
    servers = choice.model.open
    if choice.model.has_server_for(now, step):
        servers = [server for server in servers if not server.is_shunned_by(now, step)]
    elif any(s.counted_slots and s not in step.history.judged_by for s in choice.model.servers):
        servers = [server for server in servers if server not in step.history.judged_by]
    history = step.history
    if history.refused_until or history.lost_on or history.cut_at or step.job.footprint:
        servers = [server for server in servers if server.may_host(now, step)]
    if step.history.suspected_until > now:
        servers = [server for server in servers if server.may_host(now, step)]
        servers = [server for server in servers if server.has_restarted_for(step)] or servers
        counts = {server: len(server.suspects_beside(now, step)) for server in servers}
        fewest = min(counts.values(), default=0)
        servers = [server for server, count in counts.items() if count == fewest]
    if (fit := step.history.fits.get(choice.model)) is not None and fit.taker is not None:
        takers = [s for s in servers if s.url == fit.taker and s not in step.history.avoided]
        servers = takers or servers
    return [server for server in servers if server not in history.avoided] or servers
