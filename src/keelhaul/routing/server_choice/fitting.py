"""Which models can run a step, and with what `max_tokens`.

The router sees characters, not tokens. So the room in a context is an estimate, which a server's
refusal or its count of the prompt corrects.
"""

import math
import operator
from collections.abc import Sequence

from keelhaul.config.permitted import tried_models
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Completion, Failure
from keelhaul.routing.pool.limits import Fit, ServerProfile
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.step_history import MAX_FAILURES
from keelhaul.routing.pool.work import OUTAGE_GRACE_S, TRIES_PER_MODEL, Choice, RoutedJob, Run, Step

TEMPLATE_TOKENS = 32
LONGEST_TEMPLATE_TOKENS = 1024
# A prompt seldom has this many times its estimated tokens.
CAUTION = 1.25
# How much too low an estimate of a prompt's tokens often is.
ESTIMATE_ERROR = 0.1
# No tokenizer gives more characters to a token of ordinary text, or of padding, so a prompt that is
# too long even at these rates is not tried.
MOST_CHARS_PER_TOKEN, MOST_PADDING_PER_TOKEN = 12, 128
# Beyond ASCII, each of a character's bytes may be a token.
MOST_TOKENS_PER_CHAR = 3
# Padding is looked for in about this many pairs of characters.
SAMPLED_PAIRS = 1000
# A second refusal that lowers the limit by less than this part has counted only up to the limit.
LEAST_CUT = 0.1
# An output is unlikely to pass this many times its predicted length.
ROOM_MARGIN = 4
# Between a cut and a refusal, an output is made again only with this many times the room.
LEAST_GROWTH = 1.1
# The default limit grows by this factor when it has cut an output, up to about the largest output.
DEFAULT_GROWTH = 4
MOST_DEFAULT_TOKENS = 1 << 18
MAX_RESTARTS = 3
# After this many failed attempts, a step that has lacked room spends the rest where there is most.
ROOMIEST_AFTER = 2
# A request that is rejected for no stated limit is tried with less, down to this `max_tokens`.
LEAST_GUESSED_TOKENS = 256
# If a server's cache stays full for this long with no other request of ours in it, it is too small
# for the step.
FULL_CACHE_S = 10.0
# A server whose cache was full may run this many more requests at once for each that it finishes.
RUNNING_GROWTH = 0.125

# Models, weakest first, each with the `max_tokens` to ask of it.
MaxTokens = dict[ModelState, int]


def room(step: Step, model: ModelState) -> int:
    """The output tokens that should fit after the prompt. It is negative if the prompt does not."""
    if model in step.history.fits:
        return step.history.fits[model].room
    if step.job.task.is_live:
        return _most_room(step, model)
    return model.config.context_tokens - _estimated_prompt_tokens(step, model)


def _most_room(step: Step, model: ModelState) -> int:
    """For a live step. A refusal comes before any text and can be mended, but a cut ends it."""
    return model.config.context_tokens - _least_prompt_tokens(step) - TEMPLATE_TOKENS


def _least_prompt_tokens(step: Step) -> int:
    job, chars = step.job, step.prompt_chars
    if job.plain_chars is None:
        text = job.task.request.input_text
        gap = len(text) // SAMPLED_PAIRS | 1
        job.plain_chars = sum(map(operator.ne, text[1::gap], text[::gap])) * gap
    # Only the input is read, so any of the rest may be padding too.
    plain = 0 if step.request.prompt else min(job.plain_chars, chars)
    return plain // MOST_CHARS_PER_TOKEN + (chars - plain) // MOST_PADDING_PER_TOKEN


def _estimated_prompt_tokens(step: Step, model: ModelState) -> int:
    return int(step.prompt_chars / model.speed.prompt_chars_per_token) + TEMPLATE_TOKENS


def _ample_prompt_tokens(step: Step, model: ModelState) -> int:
    return int((1 + ESTIMATE_ERROR) * _estimated_prompt_tokens(step, model)) + TEMPLATE_TOKENS


def permitted_models(
    job: RoutedJob, index: int, models: Sequence[ModelState]
) -> Sequence[ModelState]:
    """Those whose servers may run the step, as the model itself or as one of its adapters."""
    if job.permits.is_free(job.task.request, index):
        return models
    names = {each.base or each.name for each in job.permits.of(job.task.request, index)}
    return [model for model in models if model.name in names]


def variants(step: Step, model: ModelState) -> list[Model]:
    """Those of the model and its adapters that the step may use."""
    permitted = step.job.permits.of(step.job.task.request, step.index)
    return [each for each in permitted if (each.base or each.name) == model.name]


def trial_ranking(step: Step) -> list[str]:
    """The present names of the models of the job's trial, in the order that this step draws."""
    task = step.job.task
    if task.request.trial is None:
        return []
    drawn = task.request.trial.ranking(task.id, step.index)
    return tried_models(task.request, drawn, step.job.permits.models)


def asked_of(step: Step, model: ModelState) -> Model:
    """What to ask a permitted model's servers for: itself, or one of its adapters."""
    job, task = step.job, step.job.task
    trial = task.request.trial
    if job.permits.has_adapters and (continuation := step.history.continuation) is not None:
        # Only the model or adapter that wrote a stem may go on from it.
        return min(variants(step, model), key=lambda each: each.name != continuation.stem.model)
    if not job.permits.has_adapters or (trial is None and step.request.models is None):
        return model.config
    order = [*trial_ranking(step), *(step.request.models or ())]
    failed = [each.model for each in step.history.ended if each.outcome == "failed"]
    return min(
        variants(step, model),
        key=lambda m: (failed.count(m.name) // TRIES_PER_MODEL, [*order, m.name].index(m.name)),
    )


def allowed_models(step: Step, models: Sequence[ModelState]) -> list[ModelState]:
    """The models that might run the step, whatever the state of their servers."""
    if (continuation := step.history.continuation) is not None:
        models = [model for model in models if model is continuation.model]
    is_long = step.prompt_chars > min((m.config.context_tokens for m in models), default=0)
    least_context = _least_prompt_tokens(step) if is_long else 0
    return [
        model
        for model in permitted_models(step.job, step.index, models)
        if model.config.context_tokens > least_context and model not in step.history.barred
    ]


def fits_all(prompt_chars: float, wanted: int, models: Sequence[ModelState]) -> bool:
    """Most steps fit every model, even if each character were a token."""
    most_tokens = prompt_chars + TEMPLATE_TOKENS + wanted
    for model in models:  # noqa: SIM110, since a generator takes three times as long
        if model.config.context_tokens < most_tokens:
            return False
    return True


def suitable(step: Step, models: Sequence[ModelState]) -> MaxTokens:
    """The allowed models that are unlikely to cut the output short, or else the roomiest.

    If none of those has a healthy server, any that has one and room for the usual output is added.
    """
    is_free = step.job.permits.is_free(step.job.task.request, step.index)
    is_plain = is_free and not (
        step.history.fits or step.history.barred or step.history.continuation
    )
    ample = step.wanted_tokens
    if step.request.max_tokens is None:
        ample = max(ample, math.ceil(ROOM_MARGIN * step.tokens))
    if is_plain and fits_all(_most_prompt_tokens(step), ample, models):
        return {model: _wanted(step, model) for model in models}
    allowed = allowed_models(step, models)
    if not _needs_most_room(step):
        ample = min(ample, math.ceil(ROOM_MARGIN * step.tokens))
    chosen = [model for model in allowed if _likely_room(step, model) >= ample]
    chosen = chosen or _roomiest(step, allowed)
    if not any(model.slots for model in chosen):
        usual = min(step.tokens, step.wanted_tokens)
        chosen = [m for m in allowed if m in chosen or (m.slots and usual_room(step, m) >= usual)]
    return {model: _limit(step, model) for model in chosen}


def possible(step: Step, models: Sequence[ModelState]) -> MaxTokens:
    """The allowed models that may have room, if the step can afford to find out."""
    if _needs_most_room(step):
        return suitable(step, models)
    return {m: _limit(step, m) for m in allowed_models(step, models) if room(step, m) >= 1}


def _needs_most_room(step: Step) -> bool:
    return step.job.task.is_live or (
        bool(step.history.fits) and step.history.spent >= ROOMIEST_AFTER
    )


def _likely_room(step: Step, model: ModelState) -> int:
    if step.job.task.is_live and model not in step.history.fits:
        return model.config.context_tokens - _most_prompt_tokens(step) - TEMPLATE_TOKENS
    return room(step, model)


def _most_prompt_tokens(step: Step) -> int:
    """Some servers just stop where their context ends, so a live step trusts no estimate."""
    task = step.job.task
    is_dense = task.is_live and not task.request.input_text.isascii()
    return step.prompt_chars * (MOST_TOKENS_PER_CHAR if is_dense else 1)


def usual_room(step: Step, model: ModelState) -> int:
    return min(
        room(step, model), model.config.context_tokens - _estimated_prompt_tokens(step, model)
    )


def _roomiest(step: Step, models: list[ModelState]) -> list[ModelState]:
    def size(model: ModelState) -> float:
        stated = [
            step.history.stated[s.url].room(0)
            for s in model.servers
            if s.url in step.history.stated
        ]
        return min(max(stated, default=math.inf), model.config.context_tokens)

    largest = max(map(size, models), default=0)
    return [model for model in models if size(model) == largest]


def _limit(step: Step, model: ModelState) -> int:
    if (tokens := room(step, model)) < 1:
        # An estimate of no room at all may be wrong, so the request is sent and the server decides.
        tokens = max(model.config.context_tokens // 16, 1)
    return min(tokens, _wanted(step, model))


def _wanted(step: Step, model: ModelState) -> int:
    """A step with no limit of its own asks a free model for all that is likely to be taken."""
    if step.request.max_tokens is not None or model.is_paid:
        return step.wanted_tokens
    return max(_spare_tokens(step, model, model.config.context_tokens), step.wanted_tokens)


def _spare_tokens(step: Step, model: ModelState, context_tokens: int) -> int:
    """Servers refuse a limit that passes their context, so the prompt's length is overestimated."""
    if (prompt_tokens := _most_prompt_tokens(step)) > context_tokens // 16:
        cautious = CAUTION * _estimated_prompt_tokens(step, model)
        prompt_tokens = min(prompt_tokens, max(int(cautious), context_tokens // 16))
    return min(context_tokens - prompt_tokens - LONGEST_TEMPLATE_TOKENS, MOST_DEFAULT_TOKENS)


def profile_for(step: Step, model: ModelState, url: str) -> ServerProfile:
    """What the server has shown to this step, or else to others."""
    return step.history.stated.get(url) or model.profiles[url]


def max_tokens_on(server: Server, step: Step, choice: Choice) -> int:
    """The model's `max_tokens`, within the limits that this server has shown to earlier steps.

    If those leave the step too little room, it asks regardless, and the server has the last word.
    A live step could not recover from a limit that was wrong, so it keeps all that it asked for
    itself, or else the default. It sends a guess only to a server that has refused it more.
    """
    model, most = choice.model, choice.max_tokens
    profile, is_live = model.profiles[server.url], step.job.task.is_live
    if (fit := step.history.fits.get(model)) is not None:
        if not (is_live and fit.is_guessed) or server in step.history.avoided:
            return most
        most = max(most, min(_most_room(step, model), _wanted(step, model)))
    if is_live and profile.is_guess:
        profile = ServerProfile(profile.context_tokens)
    if profile.room(0) == math.inf:
        return most
    tokens = profile.room(_ample_prompt_tokens(step, model))
    if tokens > step.wanted_tokens and profile.context_tokens < math.inf:
        spare = _spare_tokens(step, model, int(profile.context_tokens))
        tokens = min(tokens, max(spare, step.wanted_tokens))
    if is_live or tokens < 1:
        tokens = max(tokens, step.wanted_tokens)
    return int(min(tokens, most))


def note_accepted(run: Run, completion: Completion) -> None:
    """A server ran the request, so its limits are at least that large."""
    model, prompt_tokens = run.choice.model, completion.prompt_tokens
    profile, fit = model.profiles[run.server], run.step.history.fits.get(model)
    run.host.most_running += RUNNING_GROWTH
    if not _is_within_accepted(run):
        model.most_accepted_tokens = max(model.most_accepted_tokens, run.max_tokens)
        model.most_accepted_chars = max(model.most_accepted_chars, run.step.prompt_chars)
    if run.max_tokens > profile.room(prompt_tokens or 0):
        profile.context_tokens = profile.most_output_tokens = math.inf
        profile.is_guess = False
    if fit is None:
        return
    for url in model.config.servers if run.step.history.stated else ():
        # Other steps get a stated limit only now that this one has succeeded within it.
        stated = run.step.history.stated.get(url)
        if stated is not None and run.max_tokens <= stated.room(prompt_tokens or 0):
            shared = model.profiles[url]
            shared.context_tokens = stated.context_tokens
            shared.most_output_tokens, shared.is_guess = stated.most_output_tokens, stated.is_guess
    prompt_tokens = prompt_tokens or _ample_prompt_tokens(run.step, model)
    if prompt_tokens + fit.refused_tokens < model.config.context_tokens:
        for refuser in fit.unexplained:
            refuser.context_tokens = prompt_tokens + run.max_tokens
    if fit.is_guessed and run.max_tokens < fit.refused_tokens:
        # The rejections were our fault, and one model's servers are usually set up alike.
        run.step.history.rejections.clear()
        # A limit that has just cut an output is held only against those that refused more.
        refusers = [server.url for server in run.step.history.avoided if server.model is model]
        for url in refusers if completion.finish_reason == "length" else model.config.servers:
            shared = model.profiles[url]
            is_known = shared.most_output_tokens == run.max_tokens and not shared.is_guess
            shared.is_guess = not (is_known or (url == run.server and url in refusers))
            shared.most_output_tokens = run.max_tokens


def _is_within_accepted(run: Run) -> bool:
    model = run.choice.model
    return (
        run.max_tokens <= model.most_accepted_tokens
        and run.step.prompt_chars <= model.most_accepted_chars
    )


def was_cut_by_our_limit(run: Run, failure: Failure) -> bool:
    """Whether a limit of the router's cut the output, well before the end of the context."""
    used_tokens = (
        failure.prompt_tokens or _ample_prompt_tokens(run.step, run.choice.model)
    ) + run.max_tokens
    is_short = LEAST_GROWTH * used_tokens < run.choice.model.config.context_tokens
    is_ours = run.step.request.max_tokens is None
    return failure.cut_tokens == run.max_tokens and is_ours and is_short


def was_cut_by_untested_guess(run: Run, cut_tokens: int | None) -> bool:
    """The others may have refused something else, so this server is asked once for all the room."""
    history = run.step.history
    fit = history.fits.get(run.choice.model)
    is_first_cut = fit is not None and fit.is_guessed and not fit.cut_tokens
    return is_first_cut and cut_tokens == run.max_tokens and run.host not in history.avoided


def defers_guess(run: Run) -> bool:
    """Whether a live step goes on, at no cost, after a server's first refusal of its whole limit.

    The refusal may be about something else, and a guess that is too low would end the step. So the
    step offers its whole limit to other servers, unless it already has a guess to try here.
    """
    history, model = run.step.history, run.choice.model
    if not run.task.is_live or run.host in history.avoided:
        return False
    profile, fit = model.profiles[run.server], history.fits.get(model)
    has_guess = run.max_tokens > profile.most_output_tokens
    if has_guess and not history.has_guessed_limit:
        tokens = int(profile.most_output_tokens)
        # The guess may have come from a longer prompt.
        if run.max_tokens > run.step.wanted_tokens:
            tokens = max(tokens, run.step.wanted_tokens)
        fit = history.fits[model] = Fit(tokens, refused_tokens=run.max_tokens)
        history.has_guessed_limit = fit.is_guessed = True
    if fit is None or not fit.is_guessed or run.max_tokens <= fit.room:
        return False
    if has_guess or len(history.avoided) >= MAX_FAILURES:
        fit.taker = run.server
    return True


def guess_at_limit(run: Run) -> bool:
    """The request was rejected with no word of a limit. Returns whether to try it with less.

    Our own `max_tokens` is suspect if no server of the model has taken so large a request, and
    the first rejection was not just one server's. A step searches in this way only once.
    """
    step, model = run.step, run.choice.model
    fit = step.history.fits.get(model)
    if fit is None or not fit.is_guessed:
        if (
            step.history.has_guessed_limit
            or model not in step.history.tries
            or _is_within_accepted(run)
        ):
            return False
        fit = step.history.fits.setdefault(model, Fit(run.max_tokens))
        step.history.has_guessed_limit = fit.is_guessed = True
    if run.max_tokens <= LEAST_GUESSED_TOKENS and not fit.cut_tokens:
        del step.history.fits[model]
        return False
    fit.refused_tokens = min(fit.refused_tokens, run.max_tokens)
    if step.job.task.is_live and len(step.history.avoided) < MAX_FAILURES:
        fit.taker = None
    if _falls_back_to_default(run, fit):
        return True
    fit.refusals += 1
    if fit.cut_tokens:
        fit.room = int(fit.cut_tokens + fit.refused_tokens) // 2
    else:
        fit.room = run.max_tokens // (2 if fit.refusals == 1 else 4)
    if fit.room <= LEAST_GROWTH * fit.cut_tokens:
        step.history.barred.add(model)
    return True


def _falls_back_to_default(run: Run, fit: Fit) -> bool:
    """If a server takes no whole context as a limit, and does not say what it would take."""
    if is_above := run.max_tokens > run.step.wanted_tokens and not fit.cut_tokens:
        fit.room = run.step.wanted_tokens
    return is_above


def is_momentary(now: float, run: Run, failure: Failure) -> bool:
    """Whether other requests had filled the cache. If so, the server is given fewer at once."""
    step, model = run.step, run.choice.model
    if not failure.cache_was_full or room(step, model) < 1:
        return False
    profile = model.profiles[run.server]
    if run.host.runs:
        # All the requests on the server fail together, so retrying with as many would fail for
        # ever.
        profile.crowded_at, run.host.most_running = now, len(run.host.runs)
        run.host.model.recount(run.host)
    step.history.first_full_cache_at = min(step.history.first_full_cache_at, now)
    return now - max(step.history.first_full_cache_at, profile.crowded_at) < FULL_CACHE_S


def note_overflow(now: float, run: Run, failure: Failure, models: Sequence[ModelState]) -> None:
    """The request was too large for its server, or its output for the request. Choose the next."""
    step, model = run.step, run.choice.model
    if failure.cut_prompt:
        step.history.cut_at[run.host] = now
        step.history.avoided[run.host] = math.inf
        in_use = (server for server in model.servers if not server.draining)
        is_last = all(step.history.avoided.get(server) == math.inf for server in in_use)
        if is_last and not model.is_elsewhere:
            step.history.barred.add(model)
        return
    fit = step.history.fits.setdefault(model, Fit(run.max_tokens))
    if failure.cut_tokens is None:
        _ask_for_less(run, failure, fit)
    else:
        _ask_for_more(run, failure.cut_tokens, failure.prompt_tokens, fit)
    growth = LEAST_GROWTH if fit.refusals else 1.0
    if min(fit.room, _wanted(step, model)) <= growth * fit.cut_tokens:
        _give_up_on_server(run, fit)
    shown = profile_for(step, model, run.server).room(0)
    if not fit.cut_tokens and shown >= model.config.context_tokens:
        _share_refusal(step, fit, model.config.context_tokens, models)


def end_waits_after_cuts(now: float, step: Step) -> None:
    """After a server has cut the prompt, its model's others get only so long to come back."""
    cut_at = step.history.cut_at
    for model in {server.model for server, at in cut_at.items() if now - at >= OUTAGE_GRACE_S}:
        has_other = any(server.counted_slots and server not in cut_at for server in model.servers)
        if not (has_other or model.is_elsewhere):
            step.history.barred.add(model)


def _share_refusal(step: Step, fit: Fit, context_tokens: int, models: Sequence[ModelState]) -> None:
    """The prompt is longer than was thought, so no model as small need repeat the search."""
    for model in models:
        if model.config.context_tokens <= context_tokens:
            other = step.history.fits.setdefault(model, Fit(room(step, model)))
            if not other.cut_tokens:
                other.room = min(other.room, max(fit.room, 1))
                other.refusals = max(other.refusals, fit.refusals)


def _ask_for_less(run: Run, failure: Failure, fit: Fit) -> None:
    step, model = run.step, run.choice.model
    profile = profile_for(step, model, run.server)
    if failure.context_tokens or failure.most_output_tokens:
        step.history.stated[run.server] = profile = ServerProfile(
            failure.context_tokens or profile.context_tokens,
            failure.most_output_tokens or profile.most_output_tokens,
        )
    fit.refusals += 1
    fit.refused_tokens = min(fit.refused_tokens, run.max_tokens)
    if failure.context_tokens and failure.prompt_tokens:
        # SGLang wants one token to spare.
        stated: float = failure.context_tokens - failure.prompt_tokens - 1
    elif failure.context_tokens:
        # An estimate of no room at all may be wrong.
        stated = max(profile.room(_ample_prompt_tokens(step, model)), failure.context_tokens // 16)
    else:
        stated = failure.most_output_tokens or math.inf
    if stated < (1 - LEAST_CUT * (fit.refusals > 1)) * run.max_tokens:
        fit.room = int(stated)
        return
    if stated == math.inf:
        fit.unexplained.append(model.profiles[run.server])
    estimated = model.config.context_tokens - _ample_prompt_tokens(step, model)
    if _falls_back_to_default(run, fit):
        fit.refusals -= 1
    elif fit.cut_tokens:
        fit.room = (fit.cut_tokens + run.max_tokens) // 2
    elif step.job.task.is_live and 1 <= estimated < run.max_tokens:
        # It had asked for more than the estimate.
        fit.room = estimated
    elif fit.refusals == 1:
        # Most often the estimate was only a little low.
        error = _ample_prompt_tokens(step, model) - _estimated_prompt_tokens(step, model)
        fit.room = max(run.max_tokens - error, run.max_tokens // 2)
    else:
        fit.room = run.max_tokens // 2 ** min(fit.refusals - 1, 3)


def _ask_for_more(run: Run, cut_tokens: int, prompt_tokens: int | None, fit: Fit) -> None:
    step, model = run.step, run.choice.model
    step.reason, step.tokens = "more_room", max(step.tokens, cut_tokens)
    if tests_guess := was_cut_by_untested_guess(run, cut_tokens):
        fit.taker = run.server
    fit.cut_tokens = max(fit.cut_tokens, cut_tokens)
    if step.request.max_tokens is None and LEAST_GROWTH * cut_tokens >= step.history.default_tokens:
        step.history.default_tokens = min(
            DEFAULT_GROWTH * max(step.history.default_tokens, cut_tokens), MOST_DEFAULT_TOKENS
        )
    if cut_tokens < run.max_tokens:
        fit.room = 0  # the server stopped at the end of its context
        return
    least_prompt_tokens = prompt_tokens or _least_prompt_tokens(step)
    fit.room = model.config.context_tokens - least_prompt_tokens
    if fit.is_guessed and cut_tokens >= fit.refused_tokens:
        fit.refused_tokens, fit.refusals = math.inf, 0
    if fit.room >= fit.refused_tokens and not tests_guess:
        fit.room = int(fit.cut_tokens + fit.refused_tokens) // 2


def _give_up_on_server(run: Run, fit: Fit) -> None:
    """Rules the server out for the step, and its model too unless the others may have more room."""
    step, model = run.step, run.choice.model
    shown = profile_for(step, model, run.server).room(0)
    no_larger = [s for s in model.servers if profile_for(step, model, s.url).room(0) <= shown]
    has_other = model.is_elsewhere or model.slots > sum(s.counted_slots for s in no_larger)
    if has_other and shown < model.config.context_tokens and fit.restarts < MAX_RESTARTS:
        step.history.avoided.update(dict.fromkeys(no_larger, math.inf))
        del step.history.fits[model]
        step.history.fits[model] = Fit(room(step, model), restarts=fit.restarts + 1)
    else:
        step.history.barred.add(model)
