"""One attempt's request, from its first byte to an answer or a fault."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from keelhaul.backends.answer import Answer
from keelhaul.backends.batching import CLOSING_S, Batching
from keelhaul.backends.chunks import decode_text
from keelhaul.backends.connection import Connection
from keelhaul.backends.continuing import is_clear_of_tags
from keelhaul.backends.dialect import Dialect
from keelhaul.backends.drafts import Audience, DraftStream
from keelhaul.backends.exchange import Exchange
from keelhaul.backends.faults import AttemptError, status_error
from keelhaul.backends.inlet import Inlet
from keelhaul.backends.intervals import OVERDUE_S, Intervals
from keelhaul.backends.listings import UNLISTED, OtherModel
from keelhaul.backends.pool import ConnectionPool, route
from keelhaul.backends.prompt import Prompt, chat_body
from keelhaul.backends.usage import Usage
from keelhaul.config.schema import Model
from keelhaul.eventloop import listeners
from keelhaul.routing.interface import Attempt, Completion, Fault, Stem

CONNECT_TIMEOUT_S = 5.0
MAX_ERROR_BYTES = 16 << 10
# Once the outcome is known, how long to wait for the rest: `[DONE]`, or an error's body.
TAIL_S = 1.0
TOKEN_GAP_S = 0.8
# A shorter run is only counted or relayed, and stays in the inlet.
_UNREAD_CHARS = 2048
# A watched stream this old is read only when its text is relayed, so its end may wait that long.
_LONG_S = 4.0
# After this silence, a live step's text is made ready for another attempt to continue.
_PAUSED_S = 0.5

Outcome = Completion | AttemptError


class Stream(Exchange):
    __slots__ = (
        "_answer",
        "_asks_to_close",
        "_audience",
        "_batching",
        "_blanks",
        "_chars",
        "_gathers",
        "_held_counts",
        "_intervals",
        "_lender",
        "_listed",
        "_may_borrow",
        "_may_send",
        "_on_outcome",
        "_relaying",
        "_run_offset",
        "_sent_at",
        "attempt",
        "dialect",
        "draft",
        "interval",
        "model",
        "prompt",
        "status",
    )

    def __init__(
        self,
        pool: ConnectionPool,
        batching: Batching,
        intervals: Intervals,
        attempt: Attempt,
        prompt: Prompt,
        model: Model,
        dialect: Dialect,
        on_outcome: Callable[["Stream", Outcome], None],
        may_send: Callable[[Attempt], bool],
        listed: OtherModel | None,
        interval: int | None,
        *,
        is_watched: bool,
    ) -> None:
        """`listed` is the model that the server lists, if that is not the one asked for."""
        self._listed = listed
        self._chars = self._held_counts = 0
        # The answer's counts of chunks with no text, and when they last rose.
        self._blanks = 0, 0, -math.inf
        self.attempt = attempt
        self.prompt = prompt
        self.model = model
        self.dialect = dialect
        self.interval = interval
        # That of a reply which was no success.
        self.status = 0
        self._batching, self._intervals = batching, intervals
        self._answer = Answer(prompt, model, dialect)
        self.draft: DraftStream | None = None
        # Set while the inlet's run may go straight to its readers, with the offset of its start.
        self._audience: Audience | None = None
        self._run_offset = 0
        # The inlet, while it has a client's socket, and who lent that.
        self._relaying: Inlet | None = None
        self._lender: listeners.Listener | None = None
        self._may_borrow = True
        self._gathers = True
        self._on_outcome, self._may_send = on_outcome, may_send
        self._sent_at = pool.loop.time()
        chat = route("POST", model.address(attempt.server), "/chat/completions", model.api_key)
        has_long_events = interval is not None and intervals.is_heeded(model.name, attempt.server)
        self._asks_to_close = not has_long_events and batching.pays(
            model.name, attempt.server, secure=chat.origin.secure
        )
        request = chat.request(
            chat_body(prompt, model, dialect, interval),
            closing=self._asks_to_close,
            traceparent=attempt.traceparent or prompt.request.traceparent,
        )
        super().__init__(pool, chat.origin, request, is_patient=not is_watched)
        if model.cost is not None:
            # Its money covers one sending, and a connection that seems stale may have delivered it.
            self._stale_until = 0.0

    @property
    def final_usage(self) -> Usage:
        return self._answer.final_usage

    @property
    def is_cut_unseen(self) -> bool:
        """Whether the server says that it ran to its limit, though it sent no text."""
        return self._answer.has_hit_limit and not self._answer.chars

    @property
    def sent_at(self) -> float:
        return self._sent_at

    @property
    def has_output(self) -> bool:
        return self._answer.chars > 0

    @property
    def is_unlisted(self) -> bool:
        """Whether it is for an adapter that its server's list lacked."""
        return self._listed is not None and self._listed.objection == UNLISTED

    @property
    def fingerprint(self) -> object:
        return self._answer.fingerprint

    def may_send(self) -> bool:
        return self._may_send(self.attempt)

    def watch(self, draft: DraftStream) -> None:
        self.draft, self.is_patient = draft, False
        if self.connection is not None and self.attempt.first_heard_at is None:
            self.connection.read_eagerly()
        self._show(draft)
        if self.attempt.streamed_chars:
            # Not now, since reading may end the attempt, which its watcher is not ready for.
            self._pool.loop.call_soon(self.catch_up, self._pool.loop.time())

    def gather(self, on: bool) -> None:
        """Whether text after the first waits for a sweep or for `catch_up`."""
        self._gathers = on
        if self.connection is not None and self.attempt.first_heard_at is not None:
            if on:
                self._read_lazily(self.connection)
            else:
                self.connection.read_eagerly()
                self._pool.loop.call_soon(self.catch_up, self._pool.loop.time())

    def catch_up(self, now: float, permit: object = None) -> None:
        """Pass on the text that has gathered. This runs for every piece of every live chat."""
        if (connection := self.connection) is None:
            return
        if (inlet := self._relaying) is not None:
            has_one_reader = self._audience is not None and self._audience.sole_source
            try:
                if (rest := inlet.relay(now, permit) if has_one_reader else b"") is None:
                    return
            except (OSError, EOFError) as error:
                connection.lose(error)
                return
            self._stop_relaying()
            if rest:
                connection.take(rest)
        if connection is self.connection and connection.is_batched:
            connection.receive(now)
        if connection is self.connection and (connection.body or not self._pass_on(connection)):
            self.on_body()

    def _pass_on(self, connection: Connection) -> bool:
        """Gives the inlet's new text straight to its readers. False if the answer must read it."""
        inlet, audience = connection.inlet, self._audience
        if inlet.chars == inlet.shown_chars:
            return True
        if audience is None or inlet.chars > _UNREAD_CHARS:
            return False
        listener = listeners.by_source.get(audience.sole_source)
        if listener is not None and listener.is_busy:
            # The usual way would keep it busy, and a process that is short of CPU would stay so.
            return True
        offset, text = self._run_offset + inlet.shown_chars, decode_text(inlet.show())
        if listener is None:
            return audience.relay(offset, text)
        if not listener.take(offset, text):
            return False
        if self._may_borrow and connection.may_relay:
            self._may_borrow = listener.lend(inlet)
            if self._may_borrow:
                self._relaying, self._lender = inlet, listener
        return True

    def _stop_relaying(self) -> None:
        """The client's side may have half an event left to send."""
        if (lender := self._lender) is not None:
            self._relaying = self._lender = None
            lender.recall()

    def sweep(self, now: float) -> None:
        """Bring the attempt up to date, and end a request that gets no further."""
        if (connection := self.connection) is not None:
            chars, inlet = self._chars, connection.inlet
            if self.draft is None:
                connection.collect(now)
            elif self._gathers and chars and now - self._sent_at > _LONG_S:
                connection.hold()
            if self.connection is not connection:
                return
            counted = self._answer.chars + inlet.chars
            # The executor gets all of a stream that has paused, since the router may end it.
            is_due = inlet.chars > _UNREAD_CHARS or (inlet.chars and counted == chars)
            if connection.body or is_due or (inlet.chars and self._listed):
                self.on_body()
            elif counted > chars:
                attempt = self.attempt
                self._chars = counted
                attempt.streamed_chars = max(counted, attempt.streamed_chars + 1)
                attempt.last_heard_at = inlet.heard_at
            if self._chars > chars and not self._answer.done:
                return
        connection, answer = self.connection, self._answer
        if connection is None:
            if self._connecting is not None and now - self._sent_at > CONNECT_TIMEOUT_S:
                self.on_unreachable("timed out")
        elif connection.status == 200:
            self.attempt.replied_at = self.attempt.replied_at or connection.heard_at
            if self.draft and now - (self.attempt.last_heard_at or now) > _PAUSED_S:
                self._offer_stem()
            if answer.done or (answer.has_ended and now - connection.heard_at > TAIL_S):
                self.on_response(connection, None)
            elif self.interval and answer.chars and now - connection.heard_at > OVERDUE_S:
                self._intervals.note_overdue(self.model.name, self.attempt.server)
        elif connection.status and now - connection.heard_at > TAIL_S:
            self.on_response(connection, None)

    def on_unreachable(self, cause: str) -> None:
        self._end(AttemptError(Fault.UNREACHABLE, "cannot connect", cause))

    def on_body(self) -> None:
        connection = self.connection
        assert connection is not None
        if connection.status == 200:
            try:
                self._answer.read(
                    connection.body, connection.inlet, stop_loops=self.attempt.stop_loops
                )
                self._require_sound_source()
            except AttemptError as error:
                self._end(error)
            else:
                self._note_progress(connection)
        elif len(connection.body) > MAX_ERROR_BYTES:
            self.on_response(connection, None)

    def on_response(self, connection: Connection, cause: str | None) -> None:
        outcome: Outcome
        if not connection.status:
            outcome = AttemptError(Fault.DISCONNECTED, f"{cause} before a reply")
        elif connection.status != 200:
            self.status, body = connection.status, bytes(connection.body[:MAX_ERROR_BYTES])
            outcome = status_error(connection.status, body, connection.header("retry-after"))
        else:
            try:
                outcome = self._completion(connection, cause)
            except AttemptError as error:
                outcome = error.with_traceback(None)
        self._end(outcome)

    def _completion(self, connection: Connection, cause: str | None) -> Completion:
        """A stream ends properly with its closing events, or else with its HTTP body."""
        if cause is None:
            self._answer.read_last(connection.body, connection.inlet)
        else:
            self._answer.read(connection.body, connection.inlet)
        self._require_sound_source()
        self._note_progress(connection)
        if cause is not None and not self._answer.has_ended:
            raise AttemptError(Fault.DISCONNECTED, f"{cause} before the stream ended")
        completion = self._answer.completion()
        self._observe_pace(connection, completion)
        if self._listed:
            return replace(completion, model_id=self._true_id(self._answer.model_id))
        return completion

    def _require_sound_source(self) -> None:
        if self._listed is not None and self._listed.objection is not None:
            raise AttemptError(Fault.WRONG_MODEL, self._listed.objection)
        if self.interval is not None and self._answer.has_reasoning:
            cause = "the server parsed reasoning from long events, which can spoil an answer"
            raise AttemptError(Fault.UNUSABLE, cause, "stream_interval", is_blameless=True)

    def on_left_open(self, connection: Connection) -> None:
        if self._asks_to_close:
            self._pool.loop.call_later(CLOSING_S, self._see_whether_closed, connection)
        else:
            super().on_left_open(connection)

    def _see_whether_closed(self, connection: Connection) -> None:
        # TLS can close without closing the socket, and only that would wake a batched reader.
        prompt = not connection.is_open and not self._origin.secure
        self._batching.observe_close(self.attempt.server, prompt=prompt)
        connection.close()

    def _note_progress(self, connection: Connection) -> None:
        attempt, chars = self.attempt, self._answer.chars
        attempt.replied_at = attempt.replied_at or connection.heard_at
        if chars > self._chars or self._has_held_tokens(connection):
            self._chars, attempt.streamed_chars = chars, max(chars, attempt.streamed_chars + 1)
            model_id = self._answer.model_id
            attempt.model_id = self._true_id(model_id) if self._listed else model_id
            attempt.last_heard_at, attempt.next_stem = connection.heard_at, None
            if attempt.first_heard_at is None:
                attempt.first_heard_at = connection.heard_at
                self._request = b""  # it can be megabytes, and will not be sent again
                if self.interval is not None:
                    self._intervals.note_text(self.model.name, attempt.server)
                if self._asks_to_close:
                    self._pool.connect_ahead(self._origin)
                if self._gathers:
                    self._read_lazily(connection)
        elif connection.heard_at != attempt.last_heard_at:
            attempt.kept_alive_at = connection.heard_at
        if self.draft is not None and chars:
            self._show(self.draft)

    def _show(self, draft: DraftStream) -> None:
        self._stop_relaying()
        self._may_borrow = True
        self._answer.show(draft)
        self._run_offset = draft.next_offset
        is_plain = self._run_offset and self._answer.has_runs_of_text
        self._audience = draft.audience if is_plain and self.attempt.next_stem is None else None

    def stem(self) -> Stem | None:
        """With all that a listener has been given, which may be more than the answer has read."""
        if self.connection is None:
            return None
        try:
            self._answer.read(bytearray(), self.connection.inlet)
        except AttemptError:
            return None  # Its next read meets the same.
        if self.draft is not None:
            self._show(self.draft)
        stem = self._answer.stem()
        return stem if stem and is_clear_of_tags(stem, self.model) else None

    def _offer_stem(self) -> None:
        # Any more text must go through the executor, which may prefer another attempt's by then.
        self._audience = None
        self._stop_relaying()
        if self.attempt.may_be_continued and self.attempt.next_stem is None:
            self.attempt.next_stem = self._answer.stem()

    def _has_held_tokens(self, connection: Connection) -> bool:
        """A parser may hold a call back until it is whole, and send an empty chunk for each token.

        Proxies send such chunks to keep a connection open, but seconds apart.
        """
        answer, (held, empty, empty_at) = self._answer, self._blanks
        if answer.held_counts > self._held_counts:
            self._held_counts = answer.held_counts
            return True
        if (answer.held_chunks, answer.empty_chunks) == (held, empty):
            return False
        self._blanks = answer.held_chunks, answer.empty_chunks, connection.heard_at
        is_token_pace = connection.heard_at - empty_at < TOKEN_GAP_S * (answer.empty_chunks - empty)
        may_be_call = bool(self.prompt.step.tools) and is_token_pace and not answer.is_finished
        is_within_limit = answer.held_chunks + answer.empty_chunks <= self.prompt.max_tokens
        return is_within_limit and (answer.held_chunks > held or may_be_call)

    def _true_id(self, model_id: str) -> str:
        """An id that only repeats the request's proves nothing."""
        is_echo = model_id in ("", self.model.model or self.model.name)
        return self._listed.id if is_echo and self._listed else model_id

    def _read_lazily(self, connection: Connection) -> None:
        """Only the first token needs an exact time."""
        if self.connection is None:
            return
        if self._asks_to_close:
            closes = self._batching.closed_promptly(self.attempt.server)
            connection.batch(known_to_close=closes and not self._origin.secure)
        connection.read_lazily()

    def _observe_pace(self, connection: Connection, completion: Completion) -> None:
        attempt, model, events = self.attempt, self.model.name, self._answer.chunk_count
        duration_s = (attempt.last_heard_at or 0.0) - (attempt.first_heard_at or 0.0)
        now, server = connection.heard_at, attempt.server
        self._intervals.observe(now, model, server, self.interval, completion, events, duration_s)
        if self.interval is None:
            self._batching.observe_pace(model, events, duration_s)
        # A watched stream is read so often that a read may well come before its close is seen.
        if connection.is_batched and self.draft is None:
            self._batching.observe_close(attempt.server, prompt=not connection.is_collecting)

    def _end(self, outcome: Outcome) -> None:
        # A watcher may have closed the attempt on seeing its last text.
        if self.is_open:
            self.close()
            if self._answer.has_reasoning:
                self._intervals.note_reasoning(self.model.name)
            if isinstance(outcome, AttemptError):
                outcome.cut_text = self._answer.has_text
                self.attempt.next_stem = None
                self._offer_stem()
            self._on_outcome(self, outcome)
