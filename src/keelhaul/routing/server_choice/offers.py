"""What a step would cost on each server, in seconds: its own, and those that others would lose."""

import math

import msgspec

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.prefill import QUICK_READING_S
from keelhaul.routing.pool.prefixes import Path
from keelhaul.routing.pool.prompts import NO_MATCH, Match
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import JUDGE, SILENCE_S, Choice, Step
from keelhaul.routing.server_choice import fitting, memory_fit

# A server this close to its model's usual speed counts as equal, so that equals share the work.
SPEED_TOLERANCE = 1.25
TOO_SLOW_FOR_HASTE = 1.6
# This multiplies the cost of a server that has gone silent, or that keeps failing the step's
# tenant.
SUSPICION_PENALTY = 4.0
# A server is not suspected while a request may be reasoning unseen: for this many times as long as
# was predicted.
THINKING_MARGIN = 4.0
# Reading a prompt again on another server also pushes others' prefixes out of its cache.
EVICTION_FACTOR = 2.0
# Where timing shows no gain from a cache, hosted models still bill cached text at a discount.
LEAST_SAVED_S = 5e-6
# A wait for memory counts this many times more once it would make the job late.
LATE_WAIT_FACTOR = 3.0
# Somebody waits for a live step's first token, so a wait behind other prompts counts this many
# times.
LIVE_FACTOR = 4.0
# In a model of at least this many servers, one is kept free of prompts that take this long to read,
# for this long after a live step with a quick prompt.
FEWEST_TO_KEEP_ONE, LONG_READING_S, HURRIED_FOR_S = 4, 1.5, 2.0
# The number of a server's requests sets its pace, and their tokens say how long that will last. Its
# load is a geometric mean in which the number has this weight, where its memory is known. See
# journal/kv-memory.md for why not elsewhere.
COUNT_WEIGHT = 0.45


class Offer(msgspec.Struct, gc=False):
    # Apart from what is the same on all servers.
    cost_s: float
    match: Match
    # Where the server's memory is known and matters. See `memory_fit`.
    need_tokens: float = 0.0
    wait_s: float = 0.0
    crowding_tokens: float = 0.0


Offers = dict[Server, Offer]


def compare(now: float, step: Step, choice: Choice, path: Path, servers: list[Server]) -> Offers:
    """`path` is what the model's servers have lately read of the step's prompt."""
    model, job, tokens, offers = choice.model, step.job, choice.tokens, Offers()
    prefix = job.prefix if path else None
    own_s, worth_s = tokens * model.speed.token_s, 0.0 if prefix is None else cached_char_s(model)
    adapter = adapter_of(step, model) if job.permits.has_adapters else None
    counts_requests = model.has_known_memory
    is_heavy = model.has_known_memory and memory_fit.is_heavy(step, choice)
    for server in servers:
        if server in offers:
            continue
        # Even an empty server takes the step's own time, which load can about double.
        load = server.reserved_tokens + server.silent_tokens
        if counts_requests and load > 0:
            load *= math.pow(len(server.runs) * tokens / load, COUNT_WEIGHT)
        load /= server.slots or 1
        # A slow one counts as full, so that it is a last resort even for a short step.
        load = 1.0 if server.slowness > TOO_SLOW_FOR_HASTE else load / (load + tokens)
        cost_s = own_s * (1 + load)
        if server.slowness > SPEED_TOLERANCE:
            cost_s *= server.slowness / SPEED_TOLERANCE
        if server.reading_until > now:
            cost_s += (server.reading_until - now) * (LIVE_FACTOR if job.task.is_live else 1)
        if adapter is not None:
            cost_s += model.adapters.load_s(adapter, server)
        match = NO_MATCH
        if prefix is not None and server in path[0][0].holders:
            match = prefix.match(path, server)
        silent_s = _silent_s(now, step, server) if server.awaited_at < now - SILENCE_S / 2 else 0.0
        is_failing = server.breaker.strikes and server.breaker.is_failing_for(now, job.tenant)
        if is_failing or silent_s > SILENCE_S / 2:
            cost_s *= SUSPICION_PENALTY
        # A silent server keeps a step until that has lasted longer than a move would cost.
        if match.kept and not is_failing and silent_s <= max(SILENCE_S / 2, worth_s * match.cached):
            cost_s -= worth_s * match.scarce
        offers[server] = offer = Offer(cost_s, match)
        if server.memory.tokens < math.inf and (is_heavy or memory_fit.is_tight(server)):
            _add_wait(now, step, choice, server, offer)
            if is_heavy:
                _add_crowding(step, choice, server, offer)
    return offers


def adapter_of(step: Step, model: ModelState) -> str | None:
    """The id by which the step would ask for an adapter. A judge's request uses none."""
    if not step.job.permits.has_adapters or step.reason == JUDGE:
        return None
    asked = fitting.asked_of(step, model)
    return asked.base and asked.asked_for


def neighbours(model: ModelState) -> float:
    """The other requests on one of the model's servers, on average."""
    return (model.config.slots - 1) * model.running / (model.slots or math.inf)


def cached_char_s(model: ModelState) -> float:
    """What one cached character saves a step and its neighbours."""
    prefill = model.speed.prefill
    saved_s = max(prefill.saved_s if prefill.samples else prefill.reading_s(1), LEAST_SAVED_S)
    return saved_s * (1 + EVICTION_FACTOR * neighbours(model))


def _add_wait(now: float, step: Step, choice: Choice, server: Server, offer: Offer) -> None:
    if server.memory.stated_tokens == math.inf:
        return
    offer.need_tokens = memory_fit.need_tokens(step, choice, offer.match.running)
    wait_s = memory_fit.wait_s(server, offer.need_tokens, memory_fit.needs_ahead(step, server))
    if wait_s := wait_s or _wait_to_read_s(now, step.prompt_chars - offer.match.cached, server):
        slack_s = max(step.job.due_at - now - choice.seconds, 0.0)
        offer.wait_s = wait_s
        offer.cost_s += wait_s + LATE_WAIT_FACTOR * max(wait_s - slack_s, 0.0)


def _add_crowding(step: Step, choice: Choice, server: Server, offer: Offer) -> None:
    tokens = memory_fit.crowding_tokens(step, choice, server, offer.match, memory_fit.SERVER_WIDTH)
    chars = tokens * choice.model.speed.prompt_chars_per_token
    offer.crowding_tokens = tokens
    offer.cost_s += cached_char_s(choice.model) * chars


def _wait_to_read_s(now: float, new_chars: float, server: Server) -> float:
    """A server reads one prompt at a time, so a long one must leave the short ones somewhere."""
    model = server.model
    # The pool's servers count, since a cluster deals even a few of them to three routers.
    if now - model.had_hurried_at > HURRIED_FOR_S or len(model.config.servers) < FEWEST_TO_KEEP_ONE:
        return 0.0
    is_clear = server.reading_until <= now + QUICK_READING_S
    if not is_clear or model.speed.prefill.reading_s(new_chars) < LONG_READING_S:
        return 0.0
    soonest = math.inf
    for other in model.open:
        if other is not server:
            if other.reading_until <= now:
                return 0.0
            soonest = min(soonest, other.reading_until)
    return 0.0 if soonest == math.inf else soonest - now


def _silent_s(now: float, step: Step, server: Server) -> float:
    """How long it has sent nothing, beyond what its oldest unanswered request should have taken."""
    if not (server.runs or step.runs):
        return 0.0
    since = max(server.awaited_at, server.gauges.progressed_at)
    if oldest := next((run for run in server.runs if run.first_heard_at is None), None):
        thinking_s = THINKING_MARGIN * server.model.speed.unseen_s(oldest.choice.tokens)
        since = max(since, oldest.read_by + thinking_s)
    return now - since
