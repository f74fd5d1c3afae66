"""What a finished request shows of the speed of its model, its server and its job."""

import math

from keelhaul.jobs.affinity import SHORTEST_PREFIX_CHARS
from keelhaul.routing.interface import Completion
from keelhaul.routing.pool.server import MOST_SLOWNESS
from keelhaul.routing.pool.work import Run

SLOWNESS_RATE = 0.15
# A request that takes this many times the usual suggests that its job's others will be slow too.
UNUSUAL = 2.0
LEAST_USUAL_S = 0.02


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
        prefill_s, chars = _prefill_s(now, run), max(run.streamed_chars, len(completion.text))
        decode_s, tokens = now - run.started_at - prefill_s, completion.output_tokens
        speed.observe(prefill_s, tokens, chars, decode_s, run.longest_pause_s)
        _learn_cache(run, cached, prefill_s, is_reported=completion.cached_tokens is not None)


def _learn_cache(run: Run, cached: float, prefill_s: float, *, is_reported: bool) -> None:
    prefill, chars = run.choice.model.speed.prefill, run.step.prompt_chars
    if run.matched_chars >= SHORTEST_PREFIX_CHARS:
        share: float | None = min(cached / run.matched_chars, 1.0)
        if not is_reported:
            share = prefill.timed_share(chars, run.matched_chars, prefill_s)
        if share is not None:
            prefill.observe_hit(run.match_age, share)
            if is_reported and run.tokens_since is not None:
                own = run.matched_chars / run.choice.model.speed.prompt_chars_per_token
                prefill.capacity.observe(run.tokens_since, own, share)
    elif cached >= SHORTEST_PREFIX_CHARS and not prefill.is_cached:
        # The server has begun to cache, and what was learned no longer holds.
        prefill.expect_hits()
    prefill.observe(chars, cached, prefill_s, run.behind_s)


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
