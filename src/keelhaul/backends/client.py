"""Run the router's attempts and probes against model servers."""

import asyncio
import functools
import logging
import math
from collections.abc import Awaitable, Callable, Iterable

import msgspec

from keelhaul.admission.load import LoadSignal
from keelhaul.backends import billing, llama_cpp, ollama, prompt_counts
from keelhaul.backends.answer import UNFINISHED, passes_limit
from keelhaul.backends.batching import Batching
from keelhaul.backends.continuer import Continuer
from keelhaul.backends.continuing import CannotContinue, may_continue
from keelhaul.backends.dialect import OLLAMA_FINGERPRINT, USUAL, Dialect
from keelhaul.backends.drafts import DraftStream, Watcher
from keelhaul.backends.echoes import before_echo
from keelhaul.backends.exchange import FetchError
from keelhaul.backends.faults import AttemptError
from keelhaul.backends.formats import FormatChecker
from keelhaul.backends.gauges import read_gauges
from keelhaul.backends.grading import grading_prompt
from keelhaul.backends.intervals import Intervals
from keelhaul.backends.joins import Unrepeated
from keelhaul.backends.listings import Listings
from keelhaul.backends.poller import PACED_FROM_CONNECTIONS, Cycle
from keelhaul.backends.pool import MAX_ROUTES, ConnectionPool
from keelhaul.backends.probes import Probes
from keelhaul.backends.prompt import Prompt, chat_body, has_usual_system, step_messages
from keelhaul.backends.relays import Relays
from keelhaul.backends.scoring import fetch_score, scoring_body
from keelhaul.backends.stream import Outcome, Stream
from keelhaul.backends.sweeps import Sweeps
from keelhaul.backends.tenant_caches import TenantCaches
from keelhaul.backends.tools_probe import DROPS_TOOLS, SEES_TOOLS
from keelhaul.config.schema import Model
from keelhaul.jobs.tool_choice import strict_schemas
from keelhaul.money.purse import Tokens
from keelhaul.routing.interface import Attempt, Completion, Failure, Fault, Gauges, Stem

SCORING_WARNING_GAP_S = 60.0

logger = logging.getLogger(__name__)

# A server, a tenant, and whether the step has tools. A refusal may be due to anything in a request,
# so what one tenant's requests show changes no other's.
_DialectKey = tuple[str, str | None, bool]


class ModelClient:
    """Each `send` ends in one callback: never from inside `send`, and never after `close`."""

    def __init__(
        self,
        on_finished: Callable[[Attempt, Completion], None],
        on_failed: Callable[[Attempt, Failure], None],
    ) -> None:
        self._on_finished = on_finished
        self._on_failed = on_failed
        self._streams: dict[Attempt, Stream] = {}
        # What each request to a paid model was billed for, if that is known. The caller takes them.
        self.bills: dict[Attempt, Tokens | None] = {}
        # That of the process.
        self.load, self.cycle = LoadSignal(), Cycle()
        self._relays = Relays(lambda: self.load.is_high)
        self._sweeps, self._intervals = Sweeps(), Intervals()
        # Whether an attempt's text is likely to be wanted as it comes.
        self.will_be_watched: Callable[[Attempt], bool] = lambda attempt: attempt.task.is_live
        # Asked whenever an attempt's request is about to be written. `close` must follow a no.
        self.may_send: Callable[[Attempt], bool] = lambda attempt: True
        # The same for its request to a scorer. A no costs only the score.
        self.may_score: Callable[[Attempt], bool] = lambda attempt: True
        # The time that its job can spare for that.
        self.spare_s: Callable[[Attempt], float] = lambda attempt: math.inf
        # Gets a server, and the `system_fingerprint` of its reply.
        self.on_fingerprint: Callable[[str, object], None] | None = None
        # The checks before an attempt continues a stem, and those after its answer.
        self._judging: dict[Attempt, asyncio.Task[None]] = {}
        self._configured: Callable[[], Iterable[Model]] | None = None
        # Those that wait for their server's list of models, each with any watcher.
        self._unsent: dict[Attempt, Watcher | None] = {}
        # Only unusual ones. Each holds while its model's settings do.
        self._dialects: dict[_DialectKey, tuple[Model, Dialect]] = {}
        self._formats = FormatChecker()
        self._batching = Batching(self._streams, self._least_read_gap_s)
        self._next_scoring_warning_at = 0.0

    @functools.cached_property
    def _pool(self) -> ConnectionPool:
        return ConnectionPool(self.cycle)

    @functools.cached_property
    def _listings(self) -> Listings:
        return Listings(
            lambda: self._configured() if self._configured else (),
            lambda server: any(attempt.server == server for attempt in self._streams),
        )

    @functools.cached_property
    def _probes(self) -> Probes:
        return Probes(self._pool, self._listings.restarts)

    @functools.cached_property
    def _caches(self) -> TenantCaches:
        return TenantCaches(self._probes)

    @functools.cached_property
    def _continuer(self) -> Continuer:
        return Continuer(self._pool, self._probes, lambda attempt: self.may_send(attempt))

    def _least_read_gap_s(self) -> float:
        is_paced = len(self._streams) >= PACED_FROM_CONNECTIONS
        return max(self.load.turn_s, self.cycle.length_s * is_paced)

    def check_models(self, configured: Callable[[], Iterable[Model]]) -> None:
        """From now on, ask each server which model it runs. `configured` gives all of ours."""
        self._configured = configured

    def send(self, attempt: Attempt, model: Model) -> None:
        self._unsent[attempt] = None
        prompt = Prompt.of(attempt)
        if attempt.graded is not None:
            prompt = grading_prompt(prompt, attempt.graded)
        elif attempt.is_control:
            prompt = prompt.as_control()
        has_doubt = self._configured is not None and prompt.step.needs_tools and model.tools is None
        begin = functools.partial(
            self._begin_with_tools if has_doubt else self._begin, attempt, prompt, model
        )
        if self._configured is not None:
            self._listings.when_known(attempt.server, model, begin)
        else:
            begin()

    def _begin_with_tools(self, attempt: Attempt, prompt: Prompt, model: Model) -> None:
        """Any probe goes first, in the attempt's slot."""

        def go_on(error: AttemptError | None) -> None:
            if error is not None:
                self._turn_back(attempt, error.failure(model, attempt.max_tokens))
            elif self._probes.known(attempt.server, model, SEES_TOOLS) is False:
                failure = Failure(Fault.REJECTED, DROPS_TOOLS, drops_tools=True)
                self._pool.loop.call_soon(self._turn_back, attempt, failure)
            else:
                self._begin(attempt, prompt, model)

        if attempt in self._unsent and self._probes.is_due(attempt.server, model, SEES_TOOLS):
            asking = self._probes.ask(attempt.server, model, SEES_TOOLS)
            asking.add_done_callback(
                lambda _: None if asking.cancelled() else go_on(asking.result())
            )
        else:
            go_on(None)

    def _turn_back(self, attempt: Attempt, failure: Failure) -> None:
        if attempt in self._unsent:
            del self._unsent[attempt]
            attempt.is_unsent = True
            self._on_failed(attempt, failure)

    def _begin(self, attempt: Attempt, prompt: Prompt, model: Model) -> None:
        if attempt not in self._unsent:
            return
        learned_for, dialect = self._dialects.get(_dialect_key(attempt, prompt), (None, USUAL))
        if model.separates_tenants and not attempt.is_control:
            prompt = self._caches.salted(prompt, attempt.server, model)
        dialect = dialect if learned_for is model else USUAL
        if attempt.stem is not None and prompt.join is None:
            work = self._continue(attempt, prompt, model, dialect, backs_off=True)
            self._judging[attempt] = self._pool.loop.create_task(work)
            return
        watcher = self._unsent.pop(attempt)
        self._open(attempt, prompt, model, dialect)
        if watcher is not None:
            self.watch(attempt, watcher)

    async def _continue(
        self, attempt: Attempt, prompt: Prompt, model: Model, dialect: Dialect, *, backs_off: bool
    ) -> None:
        outcome: Completion | Failure
        assert attempt.stem is not None
        try:
            request = attempt.stem, prompt, model, dialect
            join = await self._continuer.join(attempt, *request, backs_off=backs_off)
        except CannotContinue as refusal:
            message = f"the server did not show that it can continue a text: {refusal}"
            outcome = Failure(Fault.UNUSABLE, message, is_blameless=True, cannot_continue=True)
        except AttemptError as error:
            outcome = error.failure(model, attempt.max_tokens)
        else:
            if join.tokens < prompt.max_tokens:
                del self._judging[attempt]
                self._begin(attempt, msgspec.structs.replace(prompt, join=join), model)
                return
            # The last server wrote all that the limit allows, and died before it said so.
            outcome = Completion(
                join.stem.text,
                "length",
                prompt.max_tokens,
                join.prompt_tokens,
                reasoning_tokens=join.reasoning_tokens,
                reasoning=(join.stem.reasoning or None) if prompt.shows_reasoning else None,
            )
            attempt.used_tokens = join.prompt_tokens + join.tokens, 1
        del self._judging[attempt], self._unsent[attempt]
        if isinstance(outcome, Failure):
            self._on_failed(attempt, outcome)
        else:
            self._on_finished(attempt, outcome)

    def stem_of(self, attempt: Attempt) -> Stem | None:
        """All its text so far, if another request could go on from that."""
        stream = self._streams.get(attempt)
        if stream is None or not may_continue(stream.prompt, stream.model):
            return attempt.stem
        return stream.stem() or attempt.stem

    async def would_continue(self, attempt: Attempt) -> bool:
        """Makes the checks of a continuation on the attempt's own server, while it runs on."""
        stream, stem = self._streams.get(attempt), self.stem_of(attempt)
        if stream is None or stem is None:
            return stem is not None
        # Unlike `may_send`, a no from this leaves the attempt alone.
        continuer = Continuer(self._pool, self._probes, self.may_score)
        try:
            await continuer.join(attempt, stem, stream.prompt, stream.model, stream.dialect)
        except (CannotContinue, AttemptError):
            return False
        return True

    def watch(self, attempt: Attempt, watcher: Watcher) -> None:
        """Give the watcher the answer's text so far, at once, and the rest as it comes.

        It takes the place of any earlier watcher. A stream that nobody watches costs nothing more.
        """
        if (stream := self._streams.get(attempt)) is not None:
            attempt.may_be_continued = may_continue(stream.prompt, stream.model)
            shows = stream.prompt.shows_reasoning
            keeps = attempt.may_be_continued and attempt.task.is_live
            attempt.is_thinking = shows or keeps
            tag, on_start = stream.model.reasoning_tag, functools.partial(_note_start, attempt)
            draft = DraftStream(
                watcher, tag, on_start, shows_reasoning=shows, keeps_reasoning=keeps
            )
            self._relay(stream, draft)
        elif attempt in self._unsent:
            self._unsent[attempt] = watcher

    def _relay(self, stream: Stream, draft: DraftStream) -> None:
        self._relays.add(stream)
        stream.watch(draft)

    def _open(self, attempt: Attempt, prompt: Prompt, model: Model, dialect: Dialect) -> None:
        listed = self._listings.other_model(attempt.server, model)
        attempt.base_id = self._listings.base_id(attempt.server)
        interval, is_watched = None, self.will_be_watched(attempt)
        if model.cost is not None:
            self.bills[attempt] = None
        elif not is_watched:
            interval = self._intervals.choose(self._pool.loop.time(), prompt, model, attempt.server)
        stream = Stream(
            self._pool,
            self._batching,
            self._intervals,
            attempt,
            prompt,
            model,
            dialect,
            self._on_outcome,
            self.may_send,
            listed,
            interval,
            is_watched=is_watched,
        )
        self._streams[attempt] = stream
        self._sweeps.add(stream)

    def close(self, attempt: Attempt) -> None:
        if attempt.task.is_background and attempt in self._streams:
            attempt.next_stem = self.stem_of(attempt)
        if (stream := self._streams.pop(attempt, None)) is not None:
            self._sweeps.remove(stream)
            self._relays.discard(stream)
            attempt.used_tokens = billing.used(stream, None)
            attempt.may_have_run = billing.may_have_run(stream, None)
            stream.close()
        elif (judging := self._judging.pop(attempt, None)) is not None:
            judging.cancel()
        self._unsent.pop(attempt, None)

    def close_all(self) -> None:
        for attempt in [*self._unsent, *self._streams, *self._judging]:
            self.close(attempt)

    async def probe(self, server: str, model: Model) -> bool:
        return await self._listings.probe(server, model)

    async def gauges(self, server: str, model: Model) -> Gauges | None:
        if self._listings.must_be_left_alone(server):
            return None
        return await read_gauges(self._pool, server, model)

    async def aclose(self) -> None:
        self.close_all()
        self._listings.close()
        self._probes.close()
        self._pool.close()
        await self._formats.aclose()
        await asyncio.sleep(0.01)  # Transports close on later turns of the loop.

    def _on_outcome(self, stream: Stream, outcome: Outcome) -> None:
        attempt, model = stream.attempt, stream.model
        del self._streams[attempt]
        self._sweeps.remove(stream)
        self._relays.discard(stream)
        if isinstance(outcome, AttemptError):
            _set_echo_aside(stream, outcome)
        attempt.used_tokens = billing.used(stream, outcome)
        attempt.may_have_run = billing.may_have_run(stream, outcome)
        if model.cost is not None:
            self.bills[attempt] = billing.billed(stream, outcome)
        if isinstance(outcome, AttemptError):
            if not self._resend(stream, outcome):
                self._look_into(stream, outcome)
            return
        self._caches.note_answer(stream)
        if outcome.tool_calls:
            self._probes.note(attempt.server, model, SEES_TOOLS, True)
        if self.on_fingerprint is not None:
            self.on_fingerprint(attempt.server, stream.fingerprint)
        if stream.dialect is not USUAL:
            self._remember_dialect(stream, outcome)
        step = stream.prompt.step
        has_format = step.response_format is not None
        has_format |= bool(outcome.tool_calls and strict_schemas(step.tools or ()))
        is_ollama = stream.fingerprint == OLLAMA_FINGERPRINT
        may_be_cut = is_ollama or llama_cpp.may_be_cut(stream, outcome)
        is_of_step = attempt.graded is None and not attempt.is_control
        if not may_be_cut and prompt_counts.shows_cut(stream, outcome):
            self._on_failed(attempt, Failure(Fault.CONTEXT, prompt_counts.CUT, cut_prompt=True))
        elif (
            has_format
            or may_be_cut
            or (
                is_of_step and (model.quality == "url" or self._caches.needs_probe(stream, outcome))
            )
        ):
            self._judging[attempt] = self._pool.loop.create_task(self._judge(stream, outcome))
        else:
            self._report(stream, outcome)

    def _resend(self, stream: Stream, error: AttemptError) -> bool:
        """If the server refused a choice of ours, the job must not pay for that."""
        if self.bills.get(stream.attempt, billing.NOTHING) != billing.NOTHING:
            return False
        if isinstance(error, Unrepeated):
            self._continue_whole_stem(stream)
            return True
        is_interval_at_fault = stream.interval is not None and self._blame_interval(stream, error)
        if stream.attempt.streamed_chars or not (error.wording or is_interval_at_fault):
            return False
        prompt = stream.prompt
        roles = {message.role for message in prompt.request.messages or ()}
        roles |= {"system"} if prompt.step.system else set()
        roles |= {"assistant"} if any(result.tool_calls for result in prompt.earlier) else set()
        dialect = stream.dialect if is_interval_at_fault else stream.dialect.amended(error, roles)
        if dialect is not None:
            self._reopen(stream, stream.prompt, dialect)
        return dialect is not None

    def _look_into(self, stream: Stream, error: AttemptError) -> None:
        """Reports the error, unless a question to the server shows that it can be mended."""
        attempt = stream.attempt
        if str(error) == UNFINISHED:
            error.is_blameless = self._listings.note_early_end(attempt.server, stream.sent_at)
        elif stream.is_unlisted and error.fault is Fault.BROKEN and error.status:
            # It failed to load the adapter, and still serves its base and the others.
            error.is_blameless = True
        if stream.is_unlisted and error.fault is Fault.WRONG_MODEL and stream.model.cost is None:
            mend = self._once_listed
        elif self._caches.may_be_refused_for_salt(stream, error):
            mend = self._without_salt
        else:
            self._report(stream, error)
            return
        # Whoever begins to watch it meanwhile must not be missed.
        self._unsent[attempt] = None
        self._judging[attempt] = self._pool.loop.create_task(self._mend(stream, error, mend))

    async def _mend(
        self,
        stream: Stream,
        error: AttemptError,
        mend: Callable[[Stream], Awaitable[Prompt | None]],
    ) -> None:
        prompt = await mend(stream)
        del self._judging[stream.attempt]
        watcher = self._unsent.pop(stream.attempt)
        if prompt is None:
            self._report(stream, error)
            return
        self._reopen(stream, prompt, stream.dialect)
        if watcher is not None:
            self.watch(stream.attempt, watcher)

    async def _without_salt(self, stream: Stream) -> Prompt | None:
        is_refused = await self._caches.refuses_salts(stream.attempt.server, stream.model)
        return msgspec.structs.replace(stream.prompt, cache_salt=None) if is_refused else None

    async def _once_listed(self, stream: Stream) -> Prompt | None:
        """vLLM may load an adapter at its first request, and lists it from then on."""
        server, model = stream.attempt.server, stream.model
        await self._listings.probe(server, model)
        return stream.prompt if self._listings.other_model(server, model) is None else None

    def _reopen(self, stream: Stream, prompt: Prompt, dialect: Dialect) -> None:
        self._open(stream.attempt, prompt, stream.model, dialect)
        if stream.draft is not None:
            self._relay(self._streams[stream.attempt], stream.draft)

    def _continue_whole_stem(self, stream: Stream) -> None:
        """The model chose another ending than the one that the client has seen."""
        attempt, prompt = stream.attempt, msgspec.structs.replace(stream.prompt, join=None)
        self._unsent[attempt] = stream.draft.watcher if stream.draft else None
        work = self._continue(attempt, prompt, stream.model, stream.dialect, backs_off=False)
        self._judging[attempt] = self._pool.loop.create_task(work)

    def _blame_interval(self, stream: Stream, error: AttemptError) -> bool:
        """Stops asking a server that may not take the field. True if that is worth a resend.

        A refusal can take any form. One that looks like a passing fault is left to the router.
        """
        now, attempt, status = self._pool.loop.time(), stream.attempt, error.status or 0
        had_text = attempt.streamed_chars > 0
        self._intervals.note_failure(now, stream.model.name, attempt.server, had_text=had_text)
        is_refusal = error.fault is Fault.REJECTED or (400 <= status < 500 and status != 429)
        return is_refusal or "stream_interval" in error.own_wording

    def _remember_dialect(self, stream: Stream, answer: Completion) -> None:
        key, dialect = _dialect_key(stream.attempt, stream.prompt), stream.dialect
        is_ignored = passes_limit(answer.output_tokens - answer.reasoning_tokens, stream.prompt)
        # A short answer does not show that the name works, and a budget rests on that.
        if is_ignored or (dialect.is_limit_name_guessed and stream.model.cost is not None):
            dialect = msgspec.structs.replace(
                dialect, limit_name=USUAL.limit_name, is_limit_name_guessed=False
            )
        learned_for, known = self._dialects.get(key, (None, USUAL))
        if learned_for is stream.model and known == dialect:
            return
        # A system message in mid-chat, say, may be refused by a model that takes one at the start.
        if not has_usual_system(step_messages(stream.prompt, USUAL)):
            dialect = msgspec.structs.replace(dialect, takes_developer=True, takes_system=True)
        if len(self._dialects) >= MAX_ROUTES:
            self._dialects.clear()
        self._dialects[key] = stream.model, dialect

    def _report(self, stream: Stream, outcome: Outcome) -> None:
        attempt = stream.attempt
        if isinstance(outcome, AttemptError):
            is_own = stream.prompt.has_own_limit
            failure = outcome.failure(stream.model, attempt.max_tokens, is_steps_limit=is_own)
            self._on_failed(attempt, failure)
        else:
            if (hidden := self._caches.hidden_counts(stream, outcome)) != outcome.hidden_counts:
                outcome = msgspec.structs.replace(outcome, hidden_counts=hidden)
            self._on_finished(attempt, outcome)

    async def _judge(self, stream: Stream, completion: Completion) -> None:
        """The checks and the scoring that may take a while."""
        attempt, prompt = stream.attempt, stream.prompt
        outcome: Outcome = completion
        try:
            if stream.fingerprint == OLLAMA_FINGERPRINT:
                await ollama.require_whole_prompt(self._pool, stream, completion)
            elif llama_cpp.may_be_cut(stream, completion):
                await llama_cpp.require_whole_prompt(self._pool, stream, completion)
            if self._caches.needs_probe(stream, completion):
                await self._caches.probe(stream)
            attempt.is_being_judged = True
            if completion.finish_reason != "length" or prompt.has_own_limit:
                attempt.is_being_checked = True
                await self._require_format(stream, completion)
                attempt.is_being_checked = False
                if self.may_score(attempt):
                    outcome = await self._scored(stream, completion)
        except AttemptError as error:
            outcome = error.with_traceback(None)
        del self._judging[attempt]
        self._report(stream, outcome)

    async def _require_format(self, stream: Stream, completion: Completion) -> None:
        prompt = stream.prompt
        step, tenant, calls = prompt.step, prompt.request.tenant, completion.tool_calls
        if calls is None:
            await self._formats.require(completion.text, step.response_format, tenant)
        else:
            is_cut = completion.finish_reason == "length" and not completion.cut_after_calls
            whole = calls[:-1] if is_cut else calls
            await self._formats.require_strict_calls(whole, step.tools or (), tenant)

    async def _scored(self, stream: Stream, completion: Completion) -> Completion:
        """A scorer that fails costs the score, never the answer."""
        prompt, model = stream.prompt, stream.model
        if model.quality != "url" or model.quality_url is None or prompt.is_for_judge:
            return completion
        # Each step takes at most half, so that the later ones still have some.
        if (timeout_s := min(model.quality_timeout_s, self.spare_s(stream.attempt) / 2)) <= 0:
            return completion
        try:
            body = scoring_body(prompt, model.name, completion)
            score = await fetch_score(self._pool, model.quality_url, body, timeout_s)
        except FetchError as error:
            now = self._pool.loop.time()
            if now >= self._next_scoring_warning_at:
                self._next_scoring_warning_at = now + SCORING_WARNING_GAP_S
                logger.warning("quality_url failed: %s", error, extra={"model": model.name})
            return completion
        return msgspec.structs.replace(completion, quality_score=score)


def _note_start(attempt: Attempt, is_complete: bool) -> None:
    attempt.is_thinking = False
    attempt.may_be_continued &= is_complete


def _set_echo_aside(stream: Stream, error: AttemptError) -> None:
    if error.wording and error.fault in (Fault.REJECTED, Fault.BROKEN):
        sent = chat_body(stream.prompt, stream.model, stream.dialect)
        error.own_wording = before_echo(error.wording, sent)


def _dialect_key(attempt: Attempt, prompt: Prompt) -> _DialectKey:
    return attempt.server, prompt.request.tenant, bool(prompt.step.tools)
