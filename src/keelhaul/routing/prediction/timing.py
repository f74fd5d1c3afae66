"""What a finished request shows of the speed of its model, its server and its job."""

import math

from keelhaul.jobs.affinity import SHORTEST_PREFIX_CHARS
from keelhaul.jobs.messages import CHARS_PER_TOKEN
from keelhaul.routing.interface import Completion
from keelhaul.routing.pool.server import MOST_SLOWNESS
from keelhaul.routing.pool.work import Run

SLOWNESS_RATE = 0.15
# A request that takes this many times the usual suggests that its job's others will be slow too.
UNUSUAL = 2.0
LEAST_USUAL_S = 0.02
# Unseen reasoning is timed by the pace of the text after it, if that has this many tokens. The rest
# of the wait shows how long the prompt took, unless the reasoning took this many times as long.
TIMED_TOKENS, MOST_THINKING = 16, 4.0
# Time shows whether a prompt was cached if reading it would take this many times as long as any
# other delay, or as these seconds. It must also look cached by under the first share or over the
# second.
PLAIN, LEAST_PLAIN_S = 2.0, 0.5
TIMED_MISS, TIMED_HIT = 0.5, 0.8


def measure(now: float, run: Run, completion: Completion, woke_at: float, teaches: bool) -> None:
    if run.stem is not None:
        return  # Its tokens include the stem's, and its time that of the checks.
    speed, prompt_chars = run.choice.model.speed, run.step.prompt_chars
    # An image's size is only a guess, which would spoil the model's rate for text.
    is_text = not run.step.job.task.request.sends_images(run.step.request)
    if teaches and is_text and completion.prompt_tokens is not None:
        speed.observe_prompt(prompt_chars, completion.prompt_tokens)
    run.host.most_prompt_tokens = max(run.host.most_prompt_tokens, completion.prompt_tokens or 0)
    cached: float = run.cached_chars
    if completion.cached_tokens is not None and completion.prompt_tokens:
        cached = prompt_chars * min(completion.cached_tokens / completion.prompt_tokens, 1.0)
        run.host.memory.chars_read += run.cached_chars - cached
    if speed.samples:
        if run.started_at < woke_at:
            # This process was paused during the request, so its time says nothing about the server.
            return
        usual_s = speed.seconds(prompt_chars, completion.output_tokens, cached)
        _compare(now, run, usual_s if usual_s > LEAST_USUAL_S else LEAST_USUAL_S)
    if teaches:
        first_s, chars = _prefill_s(now, run), max(run.streamed_chars, len(completion.text))
        unseen, thinking_s = _unseen_tokens(run, completion), 0.0
        if unseen:
            thinking_s = _thinking_s(now, run, completion, cached)
            chars += CHARS_PER_TOKEN * unseen
        prefill_s, tokens = first_s - thinking_s, completion.output_tokens
        decode_s = now - run.started_at - prefill_s
        speed.observe(prefill_s, tokens, chars, decode_s, run.longest_pause_s, unseen)
        speed.observe_pace(tokens, decode_s, is_alone=run.is_alone)
        is_reported = completion.cached_tokens is not None
        _learn_hits(run, cached, prefill_s, is_reported=is_reported)
        share = min(cached / (run.matched_chars or 1), 1.0)
        if (known := share if is_reported else _plain_share(run, prefill_s)) is not None:
            cached = cached if is_reported else known * run.matched_chars
            if run.tokens_since is not None:
                own = run.matched_chars / speed.prompt_chars_per_token
                speed.prefill.capacity.observe(run.tokens_since, own, known)
        if thinking_s < MOST_THINKING * max(prefill_s, 1.0):
            speed.prefill.observe(prompt_chars, cached, prefill_s, run.behind_s)


def _unseen_tokens(run: Run, completion: Completion) -> int:
    """The reasoning that its server counted and did not stream."""
    if not (tokens := min(completion.reasoning_tokens, completion.output_tokens)):
        return 0
    calls = sum([len(call.function.arguments) for call in completion.tool_calls or ()])
    return tokens if run.streamed_chars - len(completion.text) - calls < tokens else 0


def _thinking_s(now: float, run: Run, completion: Completion, cached: float) -> float:
    """The part of the time before the first output that went to unseen reasoning."""
    speed, first_s = run.choice.model.speed, _prefill_s(now, run)
    seen = completion.output_tokens - completion.reasoning_tokens
    reading_s = run.behind_s + speed.prefill.reading_s(run.step.prompt_chars - cached)
    if seen >= TIMED_TOKENS:
        thinking_s = completion.reasoning_tokens * (now - run.started_at - first_s) / seen
        if thinking_s < MOST_THINKING * max(reading_s, 1.0):
            return min(thinking_s, first_s)
    return max(first_s - reading_s, 0.0)


def _learn_hits(run: Run, cached: float, prefill_s: float, *, is_reported: bool) -> None:
    prefill, chars = run.choice.model.speed.prefill, run.step.prompt_chars
    if run.matched_chars >= SHORTEST_PREFIX_CHARS:
        share: float | None = min(cached / run.matched_chars, 1.0)
        if not is_reported:
            share = prefill.timed_share(chars, run.matched_chars, prefill_s)
        if share is not None:
            prefill.observe_hit(run.match_age, share)
    elif cached >= SHORTEST_PREFIX_CHARS and not prefill.is_cached:
        # The server has begun to cache, and what was learned no longer holds.
        prefill.expect_hits()


def _plain_share(run: Run, prefill_s: float) -> float | None:
    """1 or 0, if the time leaves no doubt that a long prompt was cached or that it was not."""
    prefill = run.choice.model.speed.prefill
    reading_s = prefill.char_s * run.matched_chars
    if reading_s < PLAIN * max(prefill.fixed_s, run.behind_s, LEAST_PLAIN_S):
        return None
    new_s = prefill.char_s * (run.step.prompt_chars - run.matched_chars)
    share = 1 - (prefill_s - run.behind_s - new_s) / reading_s
    # A wait of over twice the whole reading had some other cause.
    return 1.0 if share >= TIMED_HIT else 0.0 if -1 <= share <= TIMED_MISS else None


def _prefill_s(now: float, run: Run) -> float:
    first_at = now if run.first_heard_at is None else min(run.first_heard_at, now)
    return max(first_at - run.started_at, 0.0)


def _compare(now: float, run: Run, usual_s: float) -> None:
    model, server, job, took_s = run.choice.model, run.host, run.step.job, now - run.started_at
    job.extra_s = job.extra_prefill_s = 0.0
    if took_s > UNUSUAL * usual_s:
        # Slowness that the server is already known for says nothing about this job.
        best = min([other.slowness for other in model.servers if other.counted_slots], default=1.0)
        excuse = min(server.slowness / best, UNUSUAL * 2) if server.slowness > UNUSUAL else 1.0
        if took_s > UNUSUAL * usual_s * excuse:
            job.extra_s = took_s - usual_s
            job.extra_prefill_s = max(
                _prefill_s(now, run) - model.speed.seconds(run.step.prompt_chars), 0.0
            )
    ratio = min(max(took_s / usual_s, 0.2), MOST_SLOWNESS)
    server.slowness *= math.pow(ratio / server.slowness, SLOWNESS_RATE)
