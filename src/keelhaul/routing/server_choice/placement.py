"""The choice of a server within a model, by predicted tokens in flight and by prefix caches."""

import math
from collections.abc import Sequence
from random import Random

import msgspec

from keelhaul.routing.pool import prompts
from keelhaul.routing.pool.crashes import MAX_CRASHES
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.prefill import QUICK_READING_S
from keelhaul.routing.pool.prefixes import Path
from keelhaul.routing.pool.prompts import NO_MATCH, Match
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import JUDGE, SILENCE_S, Choice, Step
from keelhaul.routing.server_choice import fitting, memory_fit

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
# Of the servers that have a part of a prompt, this many are asked how much.
LIKELY_HOLDERS = 2
# What makes another model better now may not last, and nor may a server's crowding. So each counts
# for the turns that are left only to this power.
LASTING_GAIN, LASTING_CROWDING = 0.5, 0.5
# A wait for memory counts this many times more once it would make the job late.
LATE_WAIT_FACTOR = 3.0
# Somebody waits for a live step's first token, so a wait before that counts this many times.
LIVE_FACTOR = 4.0
# In a model of this many servers, one is kept from prompts that take this long to read, for so long
# after a live step with a quick prompt.
FEWEST_TO_KEEP_ONE, LONG_READING_S, HURRIED_FOR_S = 4, 1.5, 2.0
# A side request may crowd others out of at most this part of a server's memory.
MOST_SIDE_CROWDING = 0.002


class Offer(msgspec.Struct, gc=False):
    """What a step would get and cause on one server."""

    # In seconds, apart from what is the same on all.
    cost_s: float
    cached_chars: float
    # Where the server's memory is known. See `memory_fit`.
    need_tokens: float = 0.0
    wait_s: float = 0.0
    crowding_tokens: float = 0.0


def preview(now: float, step: Step, choices: Sequence[Choice]) -> None:
    """Corrects each choice for the cache and the memory of the server that it would likely get."""
    prefix, cached = step.job.prefix, []
    for choice in choices:
        model = choice.model
        if prefix is not None and step.job.permits.has_adapters:
            prefix.aim(model, fitting.asked_of(step, model))
        path = [] if prefix is None else prefix.path(model)
        servers, chars = prompts.holders(path, model), 0.0
        if model.roomiest and (memory_fit.is_heavy(step, choice) or model.held_back):
            offers = _offers(now, step, choice, path, servers + model.roomiest[:SERVERS_COMPARED])
            server, best = min(offers.items(), key=lambda each: each[1].cost_s)
            chars, choice.memory_wait_s = best.cached_chars, best.wait_s
            choice.crowding = best.crowding_tokens / server.memory.tokens
        elif prefix is not None and servers:
            chars = max([prefix.match(path, server).cached for server in servers[:LIKELY_HOLDERS]])
        cached.append(chars)
        if prefix is not None:
            speed, size = model.speed, step.prompt_chars
            choice.seconds -= speed.seconds(size) - speed.seconds(size, 0, chars)
            reading_s = speed.prefill.char_s * size - speed.prefill.saved_s * chars
            is_again = step.index or step.attempts or _is_later_turn(step)
            choice.stall_s = reading_s * _neighbours(model) * (REREADING_FACTOR if is_again else 1)
    if prefix is not None and prefix.conversation is not None and _is_later_turn(step):
        turns, most = (1 + prefix.conversation.turns_left) ** LASTING_GAIN, max(cached, default=0.0)
        for choice, chars in zip(choices, cached, strict=True):
            choice.moving_s = choice.model.speed.prefill.reading_s(most - chars) / turns


def _is_later_turn(step: Step) -> bool:
    prefix = step.job.prefix
    return prefix is not None and prefix.conversation is not None and prefix.conversation.turns > 0


def pick(now: float, step: Step, choice: Choice, rng: Random) -> Server | None:
    """The free server on which the step costs least, or None if it had better wait for another.

    If that is for memory, `step.short_of` says where.
    """
    model, step.is_too_hurried, step.short_of = choice.model, False, None
    offers = None
    if step.awaited is not None:
        server, until = step.awaited
        if now < until and server.model is model and server.counted_slots:
            if not server.is_open:
                return None
            offers = _offers(now, step, choice, _path(step, model), [server])
    offers = offers or _candidates(now, step, choice, rng)
    best = full = None
    best_s = full_s = math.inf
    for server, offer in offers.items():
        if server.is_open:
            if offer.cost_s < best_s:
                best, best_s = server, offer.cost_s
        elif offer.cost_s < full_s:
            full, full_s = server, offer.cost_s
    if best is None:
        return None
    if full is not None and step.awaited is None:
        gap_s = model.speed.step_s / full.slots
        saved_s = model.speed.prefill.saved_s * offers[full].cached_chars
        # A step in a hurry waits no longer than the cache would save the step itself.
        patience_s = min(
            best_s - full_s, max(MOST_GAPS * gap_s, saved_s), max(step.spare_s, saved_s)
        )
        if patience_s > gap_s:
            step.awaited = full, now + patience_s
            return None
    if offers[best].wait_s:
        step.short_of = best, offers[best].need_tokens
        return None
    if (
        step.original is not None
        and offers[best].crowding_tokens > MOST_SIDE_CROWDING * best.memory.tokens
    ):
        return None
    if best.slowness > TOO_SLOW_FOR_HASTE and len(model.servers) > 1:
        # A step in a hurry waits for another slot, but for less time than this one would cost.
        least = min([each.slowness for each in model.servers if each.counted_slots], default=1.0)
        extra_s = (best.slowness - max(least, 1.0)) * choice.seconds
        if extra_s > step.spare_s and now - step.ready_at < extra_s / 2:
            step.is_too_hurried = True
            return None
    return best


def _candidates(now: float, step: Step, choice: Choice, rng: Random) -> dict[Server, Offer]:
    """A few free servers and any warm ones, even if those are full."""
    model, prefix = choice.model, step.job.prefix
    path = _path(step, model)
    if step.is_choosy:
        servers = _open_for_retry(now, step, choice)
        servers = _packed(now, step, servers) or servers
        likely = [s for s in prompts.holders(path, model) + model.roomiest if s in servers]
        return _offers(now, step, choice, path, _sample(servers, rng) + likely)
    if step.job.footprint is not None and (servers := _packed(now, step, model.open)):
        offers = _offers(now, step, choice, path, _sample(servers, rng))
        if not all(offer.wait_s for offer in offers.values()):
            return offers
    servers, offers = prompts.holders(path, model), {}
    if prefix is not None and servers and not step.job.permits.has_adapters:
        # No other server can do better than an idle one that has all but the last segment.
        offers = _offers(now, step, choice, path, servers[:1])
        shared_chars = sum([chars for _, chars in path]) - path[-1][1] * (
            len(path[-1][0].holders) == 1
        )
        bound_s = choice.tokens * model.speed.token_s - _worth_s(model) * shared_chars
        if (
            servers[0].is_open
            and offers[servers[0]].cost_s < bound_s
            and not offers[servers[0]].wait_s
        ):
            return offers
        del servers[0]
    servers += _sample(model.open, rng)
    if model.roomiest and (memory_fit.is_heavy(step, choice) or model.held_back):
        servers += [server for server in model.roomiest if server.is_open]
    if (adapter := _adapter(step, model)) is not None:
        servers += model.adapters.holders(adapter)
    return offers | _offers(now, step, choice, path, servers)


def _path(step: Step, model: ModelState) -> Path:
    return [] if step.job.prefix is None else step.job.prefix.path(model)


def _adapter(step: Step, model: ModelState) -> str | None:
    if not step.job.permits.has_adapters or step.reason == JUDGE:
        return None
    asked = fitting.asked_of(step, model)
    return asked.base and asked.asked_for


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


def _offers(
    now: float, step: Step, choice: Choice, path: Path, servers: list[Server]
) -> dict[Server, Offer]:
    model, prefix, offers = choice.model, step.job.prefix, dict[Server, Offer]()
    token_s, adapter = model.speed.token_s, _adapter(step, model)
    worth_s = _worth_s(model) if path or model.has_known_memory else 0.0
    for server in servers:
        if server in offers:
            continue
        # Even an empty server takes the step's own time, which load can about double.
        load = server.reserved_tokens / server.slots if server.slots else math.inf
        # A slow one counts as full, so that it is a last resort even for a short step.
        load = (
            1.0
            if server.slowness > TOO_SLOW_FOR_HASTE
            else 1 - choice.tokens / (load + choice.tokens)
        )
        cost_s = choice.tokens * token_s * (1 + load)
        if server.slowness > SPEED_TOLERANCE:
            cost_s *= server.slowness / SPEED_TOLERANCE
        if server.reading_until > now:
            cost_s += (server.reading_until - now) * (LIVE_FACTOR if step.job.task.is_live else 1)
        if adapter is not None:
            cost_s += model.adapters.load_s(adapter, server)
        match = prefix.match(path, server) if path and prefix is not None else NO_MATCH
        silent_s = _silent_s(now, step, server)
        is_failing = server.breaker.strikes and server.breaker.is_failing_for(now, step.job.tenant)
        if is_failing or silent_s > SILENCE_S / 2:
            cost_s *= SUSPICION_PENALTY
        # A silent server keeps a step until that has lasted longer than a move would take.
        if match.kept and not is_failing and silent_s <= max(SILENCE_S / 2, worth_s * match.cached):
            cost_s -= worth_s * match.scarce
        offers[server] = offer = Offer(cost_s, match.cached)
        if server.memory.tokens < math.inf:
            _count_memory(now, step, choice, server, match, offer)
    return offers


def _count_memory(
    now: float, step: Step, choice: Choice, server: Server, match: Match, offer: Offer
) -> None:
    model, prefix = choice.model, step.job.prefix
    offer.need_tokens = memory_fit.need_tokens(step, choice, match.running)
    ahead = memory_fit.needs_ahead(step, server)
    wait_s = memory_fit.wait_s(server, offer.need_tokens, ahead)
    if wait_s := wait_s or _wait_to_read_s(now, step, server, match):
        slack_s = max(step.job.due_at - now - choice.seconds, 0.0)
        offer.wait_s = wait_s
        offer.cost_s += wait_s + LATE_WAIT_FACTOR * max(wait_s - slack_s, 0.0)
    if memory_fit.is_heavy(step, choice):
        offer.crowding_tokens = memory_fit.crowding_tokens(step, choice, server, match)
        turns = (
            1.0
            if prefix is None or prefix.conversation is None
            else 1 + prefix.conversation.turns_left
        )
        chars = offer.crowding_tokens * model.speed.prompt_chars_per_token
        offer.cost_s += _worth_s(model) * chars * turns**LASTING_CROWDING


def _wait_to_read_s(now: float, step: Step, server: Server, match: Match) -> float:
    """A server reads one prompt at a time, so a long one must leave the short ones somewhere."""
    model = server.model
    if now - model.had_hurried_at > HURRIED_FOR_S or len(model.servers) < FEWEST_TO_KEEP_ONE:
        return 0.0
    if model.speed.prefill.reading_s(step.prompt_chars - match.cached) < LONG_READING_S:
        return 0.0
    if server.reading_until > now + QUICK_READING_S:
        return 0.0
    soonest = math.inf
    for other in model.open:
        if other is not server:
            if other.reading_until <= now:
                return 0.0
            soonest = min(soonest, other.reading_until)
    return 0.0 if soonest == math.inf else soonest - now


def _silent_s(now: float, step: Step, server: Server) -> float:
    """How long it has sent nothing, apart from the time that it needed to read its prompts."""
    if server.awaited_at >= now - SILENCE_S / 2 or not (server.runs or step.runs):
        return 0.0
    return now - max(server.awaited_at, server.reading_until, server.gauges.progressed_at)


def _neighbours(model: ModelState) -> float:
    """The other requests on one of the model's servers, on average."""
    return (model.config.slots - 1) * model.running / (model.slots or math.inf)


def _worth_s(model: ModelState) -> float:
    """What one cached character saves a step and its neighbours."""
    prefill = model.speed.prefill
    saved_s = max(prefill.saved_s if prefill.samples else prefill.reading_s(1), LEAST_SAVED_S)
    return saved_s * (1 + EVICTION_FACTOR * _neighbours(model))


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
