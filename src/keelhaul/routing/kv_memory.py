"""Keeps the router's picture of each server's KV memory up to date."""

import heapq
import math
from bisect import bisect_left

from keelhaul.jobs.affinity import SHORTEST_PREFIX_CHARS
from keelhaul.routing.pool.capacity import TELLING_CHARS, Capacity
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.prefill import QUICK_READING_S
from keelhaul.routing.pool.prefixes import EDGES
from keelhaul.routing.pool.prompts import Prefix
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import SILENCE_S, Choice, Run, Step
from keelhaul.routing.server_choice import memory_fit
from keelhaul.routing.state import RouterState

# A model's servers are asked for their memory only while it gets requests of this many tokens.
LARGE_TOKENS, LARGE_FOR_S = 3000, 600.0
# Further ones wait this long at most for the first answer.
FIRST_READING_S = 0.5
# A turn that waits for room looks again this often, and for at most this part of its job's time.
ROOM_CHECK_S, MOST_TIME_WAITED = 1.0, 0.5
# No real server has less, so a gauge that says so is wrong.
LEAST_TOKENS = 2048
TICKS_PER_ROUND = 5
ROOMIEST = 8
# Outputs are counted again this often, or a quarter as often on a server with much room.
REVISION_S = 0.7
# Each round's weight in the share of time that servers spend reading.
READING_RATE = 0.05
# While all of a model's servers are idle, it forgets this part of a flood's slowness each round.
RESTING_RATE = 0.01
# A stream is flowing if it was heard this lately. One paused stream may have any cause.
FLOWING_S, LEAST_PAUSED = 1.5, 2
# Before a silent request counts as queued, it is allowed this many of the usual fixed delays.
OVERDUE = 4.0
# The time for which memory is held is a mean over requests that would fill this many servers.
TURNOVER_SERVERS = 3.0


def note_start(state: RouterState, now: float, run: Run) -> None:
    """Call before the request is among its server's."""
    server, step, model = run.host, run.step, run.choice.model
    memory, prefix, pinned_chars = server.memory, step.job.prefix, 0
    run.is_alone = not server.runs
    if len(server.runs) == 1:
        _end_solitude(now, next(iter(server.runs)))
    if prefix is not None:
        pinned_chars = _pin(state, run, prefix)
    new_chars = max(step.prompt_chars - run.cached_chars, 0.0)
    memory.chars_read += new_chars
    run.read_by, run.behind_s = now, max(server.reading_until - now, 0.0)
    if step.prompt_chars >= SHORTEST_PREFIX_CHARS:
        reading_s = model.speed.prefill.reading_s(new_chars)
        run.read_by = server.reading_until = now + run.behind_s + reading_s
    if run.task.is_live and model.speed.prefill.reading_s(step.prompt_chars) < QUICK_READING_S:
        model.had_hurried_at = now
    if run.config is not None and run.config.base is not None:
        model.adapters.note_start(run.config.asked_for, server)
    run.own_chars = max(step.prompt_chars - pinned_chars, 0)
    if memory.tokens < math.inf:
        run.own_tokens = memory_fit.need_tokens(step, run.choice, pinned_chars)
        memory.own_tokens += run.own_tokens
        if run.task.is_background:
            memory.background_tokens += _held_tokens(run)
        if memory_fit.needs_ahead(step, server):
            run.passing_tokens = memory_fit.need_tokens(step, run.choice, run.shared_chars)
            memory.passing_tokens += run.passing_tokens
    if prefix is not None or memory.tokens < math.inf:
        memory.evict()
    if _is_large(step, run.choice):
        if now - model.had_large_at > LARGE_FOR_S:
            for each in model.servers:
                state.read_gauges(now, each)
            if server.gauges.read_at == -math.inf and not (model.has_known_memory or model.is_paid):
                state.unmeasured[model] = now + FIRST_READING_S
        model.had_large_at = now


def awaits_size(state: RouterState, now: float, step: Step, choice: Choice) -> bool:
    """A cold router would otherwise send a whole backlog before its first gauges came back."""
    if now >= state.unmeasured.get(choice.model, math.inf):
        del state.unmeasured[choice.model]
    return choice.model in state.unmeasured and _is_large(step, choice)


def awaits_room(now: float, step: Step, choice: Choice) -> bool:
    """Whether a turn goes on waiting, rather than evict other conversations' prompts."""
    job = step.job
    if step.attempts or job.task.stem is not None:
        return False
    left_s = (job.due_at if job.has_deadline else job.last_chance_at) - step.ready_at
    return now < step.ready_at + min(choice.patience_s, MOST_TIME_WAITED * left_s)


def _is_large(step: Step, choice: Choice) -> bool:
    return step.prompt_chars / 4 + choice.tokens > LARGE_TOKENS


def _end_solitude(now: float, run: Run) -> None:
    """Learns the pace that a lone request has had so far, since another is about to join it."""
    speed = run.choice.model.speed
    if run.is_alone and run.first_heard_at is not None and not run.is_being_judged:
        tokens = run.streamed_chars / speed.chars_per_token
        speed.observe_pace(tokens, now - run.first_heard_at, is_alone=True)
    run.is_alone = False


def _pin(state: RouterState, run: Run, prefix: Prefix) -> int:
    """Returns how many of the prompt's characters are now held in segments."""
    server, model = run.host, run.choice.model
    if run.config is not None and run.step.job.permits.has_adapters:
        prefix.aim(model, run.config)
    path = prefix.path(model)
    match = prefix.match(path, server)
    run.cached_chars, run.matched_chars, run.match_age = match.cached, match.kept, match.age
    run.shared_chars = match.running
    memory = server.memory
    # On an overfull server, some of the requests that are counted are not really in memory.
    is_telling = match.kept >= TELLING_CHARS and memory.used_tokens < memory.whole_tokens
    if is_telling and memory.stated_tokens == math.inf and not model.is_paid:
        run.tokens_since = server.memory.tokens_since(path)
    if not prefix.keys:
        return 0
    known_blocks = bisect_left(EDGES, sum([chars for _, chars in path]))
    run.segment = server.memory.pin(model.prefixes, prefix.keys_on(model))
    if not run.is_side:
        may_claim = model.has_known_memory and not run.task.is_background
        state.claims.settle(prefix, server, known_blocks, run.segment if may_claim else None)
    return EDGES[len(prefix.keys)]


def note_end(now: float, run: Run) -> None:
    """Call once the request is no longer among its server's."""
    server = run.host
    memory = server.memory
    if run.segment is not None:
        memory.unpin(run.segment)
        run.segment = None
    if run.config is not None and run.config.base is not None:
        run.choice.model.adapters.note_end(run.config.asked_for)
    if memory.tokens < math.inf:
        model = server.model
        weight = min(_held_tokens(run) / (TURNOVER_SERVERS * memory.whole_tokens), 1.0)
        model.turnover_s += weight * (now - run.started_at - model.turnover_s)
    if run.task.is_background:
        left = memory.background_tokens - _held_tokens(run) if server.background > 1 else 0.0
        memory.background_tokens = max(left, 0.0)
    if server.runs:
        memory.own_tokens -= run.own_tokens
        memory.passing_tokens -= run.passing_tokens
    else:
        memory.own_tokens = memory.passing_tokens = server.silent_tokens = 0.0
    if memory.line:
        server.model.freed[server] = None


def note_full(state: RouterState, now: float, server: Server) -> None:
    server.gauges.was_full, server.model.had_large_at = True, now
    state.read_gauges(now, server)
    measure(state, server.model)


def tick(state: RouterState, now: float, number: int) -> None:
    state.claims.tick(now)
    for model in state.models[number % TICKS_PER_ROUND :: TICKS_PER_ROUND]:
        if now - model.had_large_at < LARGE_FOR_S:
            _look_over(state, now, model)
        if model.has_known_memory or model.speed.prefill.capacity.tokens < math.inf:
            measure(state, model)


def _look_over(state: RouterState, now: float, model: ModelState) -> None:
    working = reading = resting = 0
    for server in model.servers:
        if server.counted_slots:
            state.read_gauges(now, server)
            working, reading = working + 1, reading + (server.reading_until > now)
            # Only a server that does not state its memory can have been sent more than fits.
            resting += not server.runs and server.memory.stated_tokens == math.inf
        if server.reading_until > now + QUICK_READING_S:
            unread = [run.read_by for run in server.runs if run.first_heard_at is None]
            server.reading_until = max(unread, default=now)
        if server.runs and now >= server.memory.revise_at:
            _revise(now, server)
            server.memory.revise_at = now + REVISION_S * (1 if memory_fit.is_tight(server) else 4)
    if resting and not model.is_paid:
        model.speed.rest(RESTING_RATE * resting / working)
    model.reading_share += READING_RATE * (reading / (working or 1) - model.reading_share)


def measure(state: RouterState, model: ModelState) -> None:
    """Call when the model's servers, their slots or their gauges have changed."""
    prefill, least = model.speed.prefill, math.inf
    guess = (
        prefill.capacity.tokens if prefill.is_cached or prefill.capacity.has_queued else math.inf
    )
    if sizes := {s: _published(s) for s in model.servers if s.gauges.read_at > -math.inf}:
        model.speed.kv_tokens = min(filter(None, sizes.values()), default=None)
    for server in model.servers:
        memory, published = server.memory, sizes.get(server, model.speed.kv_tokens)
        memory.stated_tokens = model.config.kv_tokens or published or math.inf
        share = min(max(server.slots, 1) / model.config.slots, 1.0)
        # A guess rests on this router's own requests, so it is already for its share.
        memory.whole_tokens = model.config.kv_tokens or published or guess / share
        memory.tokens = share * memory.whole_tokens
        least = min(least, memory.whole_tokens)
    model.slot_tokens = least / model.config.slots
    state.has_known_memory |= model.has_known_memory
    servers = [s for s in model.servers if s.counted_slots and s.memory.tokens < math.inf]
    fills = {server: _fill(server) for server in servers}
    model.roomiest = heapq.nsmallest(ROOMIEST, servers, key=fills.__getitem__)
    model.memory_tokens = sum([server.memory.tokens for server in servers])
    model.wanted_tokens = sum([server.memory.tokens * fill for server, fill in fills.items()])
    chars = sum([step.prompt_chars for step, wanted in state.newcomers.items() if wanted is model])
    model.wanted_tokens += chars / model.speed.prompt_chars_per_token


def _published(server: Server) -> int | None:
    tokens = server.gauges.kv_tokens
    return tokens if (tokens or 0) >= max(LEAST_TOKENS, server.most_prompt_tokens) else None


def prompt_tokens(server: Server) -> int:
    """What the prompts of its running requests hold, with a shared prefix counted once."""
    chars = server.memory.running_chars + sum([run.own_chars for run in server.runs])
    return math.ceil(chars / server.model.speed.prompt_chars_per_token)


def _fill(server: Server) -> float:
    memory = server.memory
    return (memory.wanted_tokens + memory.growth_tokens) / memory.tokens


def _revise(now: float, server: Server) -> None:
    """Works out afresh what the growing outputs hold."""
    memory, speed = server.memory, server.model.speed
    if memory.stated_tokens == math.inf and not server.model.is_paid:
        _watch_for_preemption(now, server)
    if memory.tokens == math.inf:
        return
    memory.own_tokens = memory.background_tokens = tokens = token_seconds = 0.0
    for run in server.runs:
        written = run.streamed_chars / speed.chars_per_token
        if speed.unseen_tokens >= 1 or (speed.samples and not written):
            thinking_s = max((run.first_heard_at or now) - run.read_by, 0.0)
            written = min(written + thinking_s / speed.token_s, run.max_tokens)
        run.own_tokens = run.own_chars / speed.prompt_chars_per_token
        run.own_tokens += memory_fit.output_tokens(run, written)
        memory.own_tokens += run.own_tokens
        held = _held_tokens(run)
        memory.background_tokens += held * run.task.is_background
        tokens, token_seconds = tokens + held, token_seconds + held * (now - run.started_at)
    memory.age_s = token_seconds / max(tokens, 1.0)
    memory.reading_s = sum([run.read_by - run.started_at - run.behind_s for run in server.runs])
    memory.evict()


def _watch_for_preemption(now: float, server: Server) -> None:
    """A server that has run out of memory goes on with its older streams, and holds up the rest."""
    speed, chars, paused, flowing, queued = server.model.speed, 0.0, 0, 0, 0
    for run in server.runs:
        if run.is_being_judged:
            continue
        if run.last_heard_at is None:
            queued += _is_overdue(now, run)
            continue
        # Servers begin requests in order, so the silent ones before this were not in a queue.
        queued = 0
        if now - run.last_heard_at < FLOWING_S:
            flowing += 1
            chars += run.step.prompt_chars - run.shared_chars + run.streamed_chars
        elif now - run.last_heard_at > SILENCE_S:
            paused += 1
    if speed.unseen_tokens >= 1 and speed.prefill.capacity.has_queued:
        # What looked like a queue may have been the first unseen reasoning.
        speed.prefill.capacity = Capacity()
    if flowing > paused:
        tokens = chars / speed.prompt_chars_per_token
        speed.prefill.capacity.observe_running(tokens, is_full=paused >= LEAST_PAUSED)
        if queued:
            speed.prefill.capacity.observe_queue()


def _is_overdue(now: float, run: Run) -> bool:
    """Whether a long prompt has gone unanswered for far longer than reading it could take."""
    speed = run.choice.model.speed
    if not speed.samples or speed.unseen_tokens >= 1 or run.step.prompt_chars < TELLING_CHARS:
        return False
    doubt_s = SILENCE_S + run.read_by - run.started_at + OVERDUE * max(speed.prefill.fixed_s, 0.0)
    return now > run.read_by + doubt_s


def _held_tokens(run: Run) -> float:
    shared_chars = run.step.prompt_chars - run.own_chars - run.shared_chars
    return run.own_tokens + max(shared_chars, 0) / run.choice.model.speed.prompt_chars_per_token
