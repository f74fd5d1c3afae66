"""The choice of a server within a model. `offers` says what each would cost."""

import math
from random import Random

from keelhaul.routing.pool import prompts
from keelhaul.routing.pool.crashes import MAX_CRASHES
from keelhaul.routing.pool.prefixes import Path
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import JUDGE, SILENCE_S, Choice, Step
from keelhaul.routing.server_choice import memory_fit, offers, small_servers
from keelhaul.routing.server_choice.offers import TOO_SLOW_FOR_HASTE, Offers

SERVERS_COMPARED = 4
# A step waits for a warm server for at most this many of the usual gaps between its free slots,
# unless the cache would save it longer.
MOST_GAPS = 8
# A side request may crowd others out of at most this part of a server's memory.
MOST_SIDE_CROWDING = 0.002


def pick(now: float, step: Step, choice: Choice, rng: Random) -> Server | None:
    """The free server on which the step costs least, or None if it had better wait for another.

    If it had better wait for memory, `step.short_of` says where.
    """
    model, step.is_too_hurried, step.short_of = choice.model, False, None
    awaited, until = step.awaited or (None, now)
    if awaited is None or now >= until or awaited.model is not model or not awaited.counted_slots:
        found = _candidates(now, step, choice, _path(step, choice), rng)
    elif awaited.is_open:
        found = offers.compare(now, step, choice, _path(step, choice), [awaited])
    else:
        return None
    best = full = None
    best_s = full_s = math.inf
    for server, offer in found.items():
        if server.is_open:
            if offer.cost_s < best_s:
                best, best_s = server, offer.cost_s
        elif offer.cost_s < full_s:
            full, full_s = server, offer.cost_s
    if best is None:
        return None
    if full is not None and step.awaited is None:
        gap_s = model.speed.step_s / (full.slots or 1)
        saved_s = model.speed.prefill.saved_s * found[full].match.cached
        # A step in a hurry waits no longer than the cache would save the step itself.
        patience_s = min(best_s - full_s, max(min(MOST_GAPS * gap_s, step.spare_s), saved_s))
        if patience_s > gap_s:
            step.awaited = full, now + patience_s
            return None
    offer = found[best]
    if offer.wait_s:
        step.short_of = best, offer.need_tokens
        return None
    is_optional = step.original is not None and step.reason != JUDGE
    if is_optional and offer.crowding_tokens > MOST_SIDE_CROWDING * best.memory.tokens:
        return None
    if best.slowness > TOO_SLOW_FOR_HASTE and len(model.servers) > 1 and best is not awaited:
        # A step in a hurry waits for another slot, but for less time than this one would cost.
        least = min([each.slowness for each in model.servers if each.counted_slots], default=1.0)
        extra_s = (best.slowness - max(least, 1.0)) * choice.seconds
        if extra_s > step.spare_s and now - step.ready_at < extra_s / 2:
            step.is_too_hurried = True
            return None
    return best


def _path(step: Step, choice: Choice) -> Path:
    return [] if step.job.prefix is None else step.job.prefix.path(choice.model)


def _candidates(now: float, step: Step, choice: Choice, path: Path, rng: Random) -> Offers:
    """A few free servers and any warm ones, even if those are full."""
    model = choice.model
    likely = prompts.holders(path, model) if path else []
    is_narrowed = step.is_choosy or model.small_servers
    if is_narrowed and (allowed := _narrowed(now, step, choice)) is not None:
        likely = [server for server in likely + model.roomiest if server in allowed]
        servers = _sample(_packed(now, step, allowed) or allowed, rng)
        is_packed = step.job.footprint is not None
        return offers.compare(now, step, choice, path, servers if is_packed else servers + likely)
    if step.job.footprint is not None and (servers := _packed(now, step, model.open)):
        found = offers.compare(now, step, choice, path, _sample(servers, rng))
        if not all(offer.wait_s for offer in found.values()):
            return found
    found = Offers()
    if (adapter := offers.adapter_of(step, model)) is not None:
        likely += [server for server in model.adapters.holders(adapter) if server.model is model]
    elif likely and likely[0].is_open and len((last := path[-1][0]).holders) == 1:
        found = offers.compare(now, step, choice, path, [likely.pop(0)])
        # No other server can do better than an idle one that has all but the last segment.
        bound_s = choice.tokens * model.speed.token_s - offers.cached_char_s(model) * last.start
        if all(offer.cost_s < bound_s and not offer.wait_s for offer in found.values()):
            return found
    if model.roomiest and memory_fit.matters(step, choice):
        likely += [server for server in model.roomiest if server.is_open]
    others = offers.compare(now, step, choice, path, _sample(model.open, rng) + likely)
    return found | others if found else others


def _narrowed(now: float, step: Step, choice: Choice) -> list[Server] | None:
    """The free servers that the step may use, or None if it rules out none."""
    model = choice.model
    servers = _open_for_retry(now, step, choice) if step.is_choosy else None
    if model.small_servers:
        roomy = small_servers.with_room(
            now, step, model, model.open if servers is None else servers
        )
        if 0 < len(roomy) < len(model.open):
            return roomy
    return servers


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


def _sample(servers: list[Server], rng: Random) -> list[Server]:
    """Starts at a random server, to break ties fairly. Of a large pool only a sample is taken."""
    start = int(rng.random() * len(servers))
    if len(servers) > 2 * SERVERS_COMPARED:
        stride = len(servers) // SERVERS_COMPARED
        return [servers[start - n * stride] for n in range(SERVERS_COMPARED)]
    return servers[start:] + servers[:start]


def _open_for_retry(now: float, step: Step, choice: Choice) -> list[Server]:
    """The free servers that have not failed the step, with the fewest suspects of a crash."""
    servers, fit = choice.model.open, step.history.fits.get(choice.model)
    # A live step's taker has refused it, so it would be passed over below.
    if fit is not None and fit.taker is not None and step.job.task.is_live:
        takers = [s for s in servers if s.url == fit.taker and s.may_host(now, step)]
        if takers:
            return takers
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
    if fit is not None and fit.taker is not None:
        takers = [s for s in servers if s.url == fit.taker and s not in step.history.avoided]
        servers = takers or servers
    return [server for server in servers if server not in history.avoided] or servers
