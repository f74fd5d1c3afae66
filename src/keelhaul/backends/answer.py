"""Build up one answer from a stream's bytes."""

import math

from msgspec import UNSET

from keelhaul.backends import checks
from keelhaul.backends.chunks import (
    CallFragment,
    Chunk,
    Logprobs,
    NamedChunk,
    decode_events,
    decode_text,
    storable,
    take_events,
)
from keelhaul.backends.dialect import OLLAMA_FINGERPRINT, USUAL, Dialect
from keelhaul.backends.drafts import MOST_KEPT_REASONING_CHARS, DraftStream
from keelhaul.backends.envelopes import Envelope, envelope_of_last
from keelhaul.backends.faults import AttemptError, stream_error
from keelhaul.backends.inlet import IS_NATIVE, Inlet
from keelhaul.backends.joins import Join, doubt
from keelhaul.backends.loops import RUNAWAY_CHARS, ends_in_loop
from keelhaul.backends.prompt import Prompt
from keelhaul.backends.reasoning import (
    USUAL_TAG,
    after_reasoning,
    begins_with_tag,
    inside_block,
    tag_of,
)
from keelhaul.backends.reply_ids import ReplyIds
from keelhaul.backends.tool_calls import ToolCalls
from keelhaul.backends.usage import NO_USAGE, Usage, count, prompt_in_timings
from keelhaul.config.schema import Model
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.prompt_size import estimate_tokens
from keelhaul.jobs.sampling import stops_in
from keelhaul.jobs.sizes import MAX_OUTPUT_BYTES
from keelhaul.routing.interface import Completion, Fault, Stem

MAX_REASONING_CHARS = 16 << 20
# The whole output in one event, with every byte escaped as \u00XX, still fits.
MAX_EVENT_BYTES = 8 << 20

# A server that decodes several tokens at once may count this many past its limit.
_OVERSHOOT_TOKENS = 8
_MAX_NAME_CHARS = 256
_CALL_ENDINGS = ("tool_calls", "tool_call", "function_call", "tool_use")
# These say that the model ended its text, and no stop string did.
_OWN_ENDINGS = ("eos_token", "end_turn")
# Some servers write a missing finish_reason as text.
_NO_ENDINGS = ("null", "none")
# The text is searched for a loop each time it has grown by this factor, so the cost is linear.
_LOOP_CHECK_GROWTH = 1.5
# Enough for a stream's opening, its reasoning and its content. Some have no two events alike.
_ENVELOPE_TRIES = 6
# A continuation that is held back for want of a count is not read again once it has this many.
_OPENING_PIECES = 64


UNFINISHED = "the stream ended without a finish_reason"


def passes_limit(tokens: int, prompt: Prompt) -> bool:
    """Whether so many show that the server did not stop them at `max_tokens`."""
    return tokens > prompt.max_tokens + _OVERSHOOT_TOKENS


class Answer:
    def __init__(self, prompt: Prompt, model: Model, dialect: Dialect = USUAL) -> None:
        self.chars = 0  # reasoning included
        # The chunks with no text: those that show a token all the same, and the others.
        self.held_chunks = self.empty_chunks = 0
        # How often the count of tokens rose with no text.
        self.held_counts = 0
        self.chunk_count = 0
        # Whether `[DONE]` has come.
        self.done = False
        self._has_closing_usage = False
        # How much text had come by the last usage, if a finish_reason had come by then too.
        self._chars_at_usage = -1
        self._has_body_ended = False
        # Whether its very first token came with a finish_reason.
        self._marks_every_chunk = False
        self.fingerprint: object = None
        self._prompt = prompt
        self._model = model
        self._dialect = dialect
        self._ids = ReplyIds(model)
        self._pieces: list[str] = []
        # How many more events had text than there are pieces of content and of reasoning.
        self._joined_events = 0
        self._envelope: Envelope | None = None
        self._envelope_tries = _ENVELOPE_TRIES if IS_NATIVE else 0
        # The pieces joined, once the stream has ended.
        self._content = ""
        self._reasoning: list[str] = []
        # Its own, without any stem's, and how many pieces of content had come by its end.
        self._reasoning_chars = self._pieces_at_reasoning = 0
        # The standard form of the server's finish_reason, and how much text had come by then.
        self._ending: str | None = None
        self._bad_ending: AttemptError | None = None
        self._chars_at_finish = self._chars_at_first_finish = -1
        self._loop_check_at: float = RUNAWAY_CHARS
        self._calls: ToolCalls | None = None
        # How many pieces of content had come by the first fragment of a call, and by the last.
        self._pieces_at_first_call = self._pieces_at_call = 0
        self._announces_calls = False
        self._stop_string: str | None = None
        self._stop_token: int | None = None
        self._names_stops = False
        self._refused = False
        self._usage = NO_USAGE
        self._running_tokens = self._chars_at_running_count = 0
        self._timings: object = None
        self._score: object = None
        self._chance_sum = 0.0
        self._chance_count = 0
        self._has_logprobs = False
        # The pieces that came before any error, which may have brought text of its own.
        self._sound_pieces = 0
        # Whether it continues a stem, and has yet to show that it does. No text is passed on.
        self._is_join_in_doubt = prompt.join is not None
        if (join := prompt.join) is not None:
            self._pieces = [join.given]
            self._reasoning = [join.stem.reasoning] if join.stem.reasoning else []
            self._joined_events = join.tokens - 1 - len(self._reasoning)
            self._chance_sum, self._chance_count = join.stem.chance_sum, join.stem.chance_count

    @property
    def model_id(self) -> str:
        return self._ids.main

    @property
    def has_ended(self) -> bool:
        """A finish_reason alone does not show it, since some servers put one on every chunk."""
        is_closed = self._has_closing_usage and self.chars == self._chars_at_first_finish
        return self.done or (is_closed and not self._marks_every_chunk)

    @property
    def final_usage(self) -> Usage:
        is_last = self.chars == self._chars_at_usage == self._chars_at_first_finish
        return self._usage if self.has_ended or (is_last and self._has_body_ended) else NO_USAGE

    @property
    def has_hit_limit(self) -> bool:
        return self._ending == "length"

    @property
    def is_finished(self) -> bool:
        return self._ending is not None

    @property
    def has_text(self) -> bool:
        return bool(self._pieces)

    @property
    def has_reasoning(self) -> bool:
        """In a field of its own, which shows that the server parses the model's text."""
        return self._reasoning_chars > 0

    @property
    def has_runs_of_text(self) -> bool:
        """Whether what its inlet now joins is content that may be shown."""
        envelope = self._envelope
        return envelope is not None and not envelope.is_reasoning and self._calls is None

    def read(
        self, buffer: bytearray, inlet: Inlet | None = None, *, stop_loops: bool = False
    ) -> None:
        """Consume the inlet's run, and then the whole events in `buffer`. Raises AttemptError."""
        if inlet is not None and inlet.chars:
            self._add_run(*inlet.take_run())
        if buffer:
            self._sound_pieces = len(self._pieces)
            self._read_events(buffer, inlet)
        if self._prompt.join is not None:
            self._check_join(self._prompt.join, is_whole=False)
        self._sound_pieces = len(self._pieces)
        # Once the model has ended the text, the check at its end decides.
        if stop_loops and self._loop_check_at <= self.chars != self._chars_at_first_finish:
            self._stop_if_looping()

    def _check_join(self, join: Join, *, is_whole: bool) -> None:
        if self.has_reasoning or (self._calls is not None and not self._prompt.step.tools):
            raise doubt("the server did not take the rest of the text for text")
        if not self._is_join_in_doubt:
            return
        read = self._usage.prompt or prompt_in_timings(self._timings)
        if read is not None or len(self._pieces) < _OPENING_PIECES:
            # A call ends the text that could repeat the stem's end.
            reply = "".join(self._pieces_before_calls()[1:])
            is_whole |= self._calls is not None
            self._is_join_in_doubt = not join.is_sound(reply, read, is_whole=is_whole)

    def stem(self) -> Stem | None:
        """The text so far, up to any call, which the next attempt will write again."""
        # No message can hold reasoning in the middle of its text.
        is_mixed = "".join(self._pieces[: self._pieces_at_reasoning]).strip()
        if is_mixed or self._refused or self._is_join_in_doubt:
            return None
        text = "".join(self._pieces_before_calls()[: self._sound_pieces])
        # Half of a character has not been passed on.
        text = storable(text[:-1] if "\ud800" <= text[-1:] <= "\udbff" else text)
        reasoning, tag = "".join(self._reasoning), tag_of(text, self._model.reasoning_tag)
        if tag and (not reasoning or begins_with_tag(text, tag)):
            answer = after_reasoning(text, tag, is_whole=False) or ""
            reasoning, text = reasoning or inside_block(text.removesuffix(answer), tag), answer
            if not reasoning:
                return None
        if checks.is_blank(text) or len(reasoning) > MOST_KEPT_REASONING_CHARS:
            return None
        chances = self._chance_sum, self._chance_count
        return Stem(text, self._model.name, *chances, reasoning=storable(reasoning))

    def _add_reasoning(self, text: str) -> None:
        self._reasoning.append(text)
        self._reasoning_chars += len(text)
        self._pieces_at_reasoning = len(self._pieces)

    def _add_run(self, quoted: bytes, count: int) -> None:
        assert self._envelope is not None
        text = decode_text(quoted)
        if self._envelope.is_reasoning:
            self._add_reasoning(text)
        else:
            self._pieces.append(text)
        self.chars += len(text)
        self.chunk_count += count
        self._joined_events += count - 1
        if self.chars > MAX_OUTPUT_BYTES:
            self._check_size(self.chars - self._reasoning_chars)

    def _read_events(self, buffer: bytearray, inlet: Inlet | None) -> None:
        events = take_events(buffer)
        if len(buffer) > MAX_EVENT_BYTES:
            raise AttemptError(Fault.UNUSABLE, f"one event passed {MAX_EVENT_BYTES >> 20} MiB")
        if not events or self.done:
            return
        chunks, self.done = decode_events(events, Chunk if self.model_id else NamedChunk)
        self.chunk_count += len(chunks)
        if not self.model_id:
            self._read_fingerprint(chunks)
            if self.fingerprint == OLLAMA_FINGERPRINT and self._dialect.takes_developer:
                self._refuse_developer()
        chars = self.chars
        self._add(chunks)
        if inlet is not None:
            self._update_envelope(inlet, events if self.chars > chars else None)

    def _update_envelope(self, inlet: Inlet, events_with_text: bytearray | None) -> None:
        if self.done or self._ending is not None:
            # What follows an ending may show that it was none, so each such event is judged.
            inlet.expect()
        elif events_with_text and self._envelope_tries and not self._has_logprobs:
            envelope = envelope_of_last(events_with_text, self._model.name)
            self._envelope_tries -= envelope is None or envelope != self._envelope
            if envelope is not None:
                self._envelope = envelope
                inlet.expect(envelope.before, envelope.after)

    def read_last(self, buffer: bytearray, inlet: Inlet | None = None) -> None:
        """As `read`, at the end of the stream, where the last event may lack its blank line."""
        self.read(buffer, inlet)
        if buffer and not self.done:
            buffer += b"\n\n"
            self.read(buffer)
        self._has_body_ended = True

    def _read_fingerprint(self, chunks: list[Chunk]) -> None:
        for chunk in chunks:
            if isinstance(chunk, NamedChunk):
                self.fingerprint = self.fingerprint or chunk.system_fingerprint

    def _refuse_developer(self) -> None:
        """Ollama takes the role, and most of its templates then leave the message out."""
        if any(message.role == "developer" for message in self._prompt.request.messages or ()):
            raise AttemptError(Fault.REJECTED, "the server is Ollama", "developer role unsupported")

    def _stop_if_looping(self) -> None:
        self._loop_check_at = self.chars * _LOOP_CHECK_GROWTH
        if not self.done and ends_in_loop(self._latest_text(), RUNAWAY_CHARS):
            raise AttemptError(Fault.LOOPING, "the output was stopped in a repeating loop")

    def _latest_text(self) -> str:
        """What the model was writing last. Reasoning comes first, then content, then calls."""
        if self._calls is not None:
            return self._calls.latest_arguments()
        return "".join(self._pieces or self._reasoning)

    def show(self, draft: DraftStream) -> None:
        if self._is_join_in_doubt:
            return
        if self._reasoning:
            draft.think(self._reasoning)
        draft.update(self._pieces_before_calls(), reasoned=bool(self._reasoning))

    def _pieces_before_calls(self) -> list[str]:
        """Calls are sent only at the end, so a stem with later text would leave them out."""
        return self._pieces if self._calls is None else self._pieces[: self._pieces_at_first_call]

    def _add_calls(self, fragments: list[CallFragment]) -> int:
        if self._calls is None:
            trusts_repeats = "repeated_calls" in self._model.vouched_for
            self._calls = ToolCalls(self._prompt.step.tools or (), trusts_repeats=trusts_repeats)
            self._pieces_at_first_call = len(self._pieces)
        chars = sum(map(self._calls.add, fragments))
        if chars:
            self._joined_events += 1
            self._pieces_at_call = len(self._pieces)
        return chars

    def _add(self, chunks: list[Chunk]) -> None:
        pieces, chars, ids = self._pieces, self.chars, self._ids
        for chunk in chunks:
            chars_before_chunk = chars
            for choice in chunk.choices or ():
                delta, before = choice.delta, chars
                if delta is not None:
                    if reasoning := delta.reasoning or delta.reasoning_content:
                        self._add_reasoning(reasoning)
                        chars += len(reasoning)
                    if delta.content:
                        pieces.append(delta.content)
                        chars += len(delta.content)
                        if choice.logprobs is not None:
                            self._add_chances(choice.logprobs)
                    if delta.refusal:
                        self._refused = True
                    if delta.tool_calls:
                        chars += self._add_calls(delta.tool_calls)
                if choice.logprobs is not None and choice.logprobs.content:
                    self._has_logprobs = True
                    self.held_chunks += chars == before
                elif chars == before:
                    self.held_chunks += bool(choice.token_ids)
                    self.empty_chunks += not choice.token_ids
                if choice.error:
                    raise stream_error(choice.error, after_tokens=chars > 0)
                if choice.finish_reason and self._is_ending(choice.finish_reason):
                    if (
                        len(pieces) == 1 + (self._prompt.join is not None)
                        and delta is not None
                        and delta.content
                    ):
                        self._marks_every_chunk = True
                    self._add_finish(choice.finish_reason, chars)
                    # A gateway may say "stop" for any word of its provider's that it does not know.
                    native = choice.native_finish_reason
                    if native and isinstance(native, str) and self._standard(native) == "length":
                        self._ending = "length"
                    for matched in (choice.stop_reason, choice.matched_stop):
                        self._names_stops |= matched is not UNSET
                        if matched and isinstance(matched, str):
                            self._stop_string = matched
                        elif type(matched) is int:
                            self._stop_token = matched
            if chunk.model and chunk.model != ids.main:
                ids.note(chunk.model, chars_before_chunk, chars)
            if chunk.usage is not None:
                self._chars_at_usage = -1 if self._ending is None else chars
                self._usage, self._has_closing_usage = Usage.of(chunk.usage), not chunk.choices
                if self._ending is None:
                    self._add_running_count(self._usage.output or 0, chars)
            if chunk.timings is not None:
                self._timings = chunk.timings
            if chunk.quality_score is not None:
                self._score = chunk.quality_score
            if chunk.error or (chunk.message and not chunk.choices):
                error = chunk.error or {"message": chunk.message, "code": chunk.code}
                raise stream_error(error, after_tokens=chars > 0)
        self.chars = chars
        if chars > MAX_OUTPUT_BYTES:
            self._check_size(chars - self._reasoning_chars)

    def _add_running_count(self, tokens: int, chars: int) -> None:
        """A count that rises while the text does not shows tokens that a parser holds back."""
        if self._running_tokens < tokens <= self._prompt.max_tokens:
            self.held_counts += chars == self._chars_at_running_count
            self._running_tokens, self._chars_at_running_count = tokens, chars

    def _standard(self, finish_reason: str) -> str:
        is_vouched = "unknown_endings" in self._model.vouched_for
        try:
            return checks.standard_ending(
                finish_reason[:_MAX_NAME_CHARS], trusts_unknown=is_vouched
            )
        except AttemptError as error:
            if self._model.cost is None:
                raise
            # The usage is yet to come, and without it the request counts as its worst case.
            self._bad_ending = self._bad_ending or error.with_traceback(None)
            return "stop"

    def _is_ending(self, finish_reason: str) -> bool:
        is_vouched = "unknown_endings" in self._model.vouched_for
        return is_vouched or finish_reason.lower() not in _NO_ENDINGS

    def _add_finish(self, finish_reason: str, chars: int) -> None:
        ending = self._standard(finish_reason)
        self._names_stops |= finish_reason in _OWN_ENDINGS
        self._announces_calls |= finish_reason in _CALL_ENDINGS
        if self._chars_at_first_finish < 0:
            self._chars_at_first_finish = chars
        if chars > self._chars_at_finish or self._ending != "length":
            self._ending, self._chars_at_finish = ending, chars

    def _add_chances(self, logprobs: Logprobs) -> None:
        # The score is a mean of probabilities, since vLLM's floor of -9999 would dominate a mean of
        # their logs.
        for token in logprobs.content or ():
            if token.logprob is not None and not math.isnan(token.logprob):
                self._chance_sum += math.exp(min(token.logprob, 0.0))
                self._chance_count += 1

    def _check_size(self, size: int) -> None:
        if size > MAX_OUTPUT_BYTES or self._reasoning_chars > MAX_REASONING_CHARS:
            raise AttemptError(Fault.UNUSABLE, f"the output passed {MAX_OUTPUT_BYTES >> 20} MiB")

    def completion(self) -> Completion:
        """The answer in a stream that has ended properly. Raises AttemptError if there is none."""
        if (error := self._bad_ending) is not None:
            raise AttemptError(error.fault, str(error), error.wording)
        # If text came after a finish_reason, that finish_reason does not show that the answer is
        # whole.
        if self._ending is None or (self.chars > self._chars_at_first_finish and not self.done):
            raise AttemptError(Fault.BROKEN, UNFINISHED)
        if self._refused:
            raise AttemptError(Fault.UNUSABLE, "the model sent a refusal in place of an output")
        stop = None
        if self._stop_string is not None and self._ending == "stop":
            stops = stops_in(self._prompt.step.sampling)
            checks.require_sound_stop(self._stop_string, stops)
            stop = self._stop_string if self._stop_string in stops else None
        usage = self._usage
        if (join := self._prompt.join) is not None:
            self._check_join(join, is_whole=True)
            usage = join.as_one_request(usage)
        prompt_tokens, counted = usage.prompt, usage.output
        if self._ending == "length" and usage.unexplained and usage.reasoning is None:
            # That may be reasoning or a cached prompt, so it explains a cut and shows none.
            spent = min((counted or 0) + usage.unexplained, self._prompt.max_tokens)
            counted = max(counted or 0, spent)
        self._require_prompt_in_view(prompt_tokens, counted)
        pieces = len(self._pieces) + len(self._reasoning) + self._joined_events
        is_cut = self._ending == "length" or self._count_shows_cut(usage, pieces)
        if self._announces_calls and self._calls is None and not is_cut:
            raise AttemptError(Fault.UNUSABLE, "the server announced a tool call and sent none")
        cached = usage.cached
        if cached is None and isinstance(self._timings, dict):
            cached = count(self._timings.get("cache_n"))
        if join is not None and cached is not None:
            cached = min(cached, join.prompt_tokens)
        text = self._checked_text(is_cut=is_cut)
        cut_after_calls = is_cut and self._prompt.has_own_limit and self._has_text_after_calls()
        may_cut_a_call = is_cut and not cut_after_calls
        calls = self._whole_calls(is_cut=may_cut_a_call)
        if self._prompt.step.tools or self._prompt.step.tool_choice == "none":
            checks.require_chosen_tools(self._prompt.step, calls or (), is_cut=may_cut_a_call)
        tokens = counted or max(pieces, estimate_tokens(self.chars))
        return Completion(
            text,
            "length" if is_cut else "stop" if self._calls is None else "tool_calls",
            tokens,
            prompt_tokens if counted else None,
            self._quality(),
            cached,
            self.model_id or None,
            calls,
            least_tokens=pieces if counted is None else None,
            reasoning_tokens=usage.reasoning or self._share_of_reasoning(tokens, text),
            reasoning=self._reasoning_before(text)
            if calls or self._prompt.shows_reasoning
            else None,
            has_logprobs=self._has_logprobs,
            stop_sequence=None if is_cut else stop,
            cut_after_calls=cut_after_calls,
            other_ids=self._ids.others,
            whole_counts=usage.whole(self._prompt.max_tokens) if usage.unexplained else None,
        )

    def _has_text_after_calls(self) -> bool:
        """Closed JSON alone does not show that a call ended, since a parser may have closed it."""
        if self._calls is None or not self._calls.has_all_arguments:
            return False
        return not checks.is_blank("".join(self._pieces[self._pieces_at_call :]))

    def _share_of_reasoning(self, tokens: int, text: str) -> int:
        """An estimate, for a server that does not count it."""
        chars = self._reasoning_chars + len(self._cut_from_content(text))
        return chars and math.ceil(tokens * chars / self.chars)

    def _reasoning_before(self, text: str) -> str | None:
        """It is stored with the output, so only as much of its end as that has room for."""
        tag = self._model.reasoning_tag or USUAL_TAG
        thoughts = "".join(self._reasoning) or inside_block(self._cut_from_content(text), tag)
        encoded = storable(thoughts).encode()
        join = self._prompt.join
        chars = self.chars + (len(join.given) + len(join.stem.reasoning) if join else 0)
        excess = len(encoded) + chars - len(thoughts) - MAX_OUTPUT_BYTES
        return encoded[max(excess, 0) :].decode(errors="ignore") or None

    def _cut_from_content(self, text: str) -> str:
        return self._content[: len(self._content) - len(text)]

    def _require_prompt_in_view(self, prompt_tokens: int | None, counted: int | None) -> None:
        """A prompt that by itself passes `context_tokens` shows that the server has more room."""
        room = self._model.context_tokens - (prompt_tokens or 0)
        if room == 0:
            # A full context leaves no room for an answer, unless part of the prompt was dropped.
            raise AttemptError(Fault.CONTEXT, "the server cut the prompt to fit its context")
        if prompt_tokens and 0 < room < (counted or 0):
            message = "the output passed the context, so the prompt's start was out of view"
            raise AttemptError(Fault.CONTEXT, message, prompt_tokens=prompt_tokens, cut_tokens=room)

    def _whole_calls(self, *, is_cut: bool) -> tuple[ToolCall, ...] | None:
        prompt = self._prompt
        if self._calls is None or (is_cut and not prompt.has_own_limit):
            return None
        id_prefix = f"call_{prompt.job_id[-12:]}_{prompt.inputs.id}_"
        return self._calls.finished(id_prefix, is_cut=is_cut)

    def _count_shows_cut(self, usage: Usage, pieces: int) -> bool:
        prompt = self._prompt
        if usage.output is None:
            # Most servers send a chunk for every token.
            return pieces == prompt.max_tokens
        if usage.output + (usage.prompt or 0) == self._model.context_tokens:
            return True
        # Reasoning that is counted apart may be outside the limit, and the sum near it by chance.
        is_past_limit = passes_limit(usage.output, prompt) or (
            usage.has_reasoning_apart
            and usage.output > prompt.max_tokens
            and self._calls is not None
            and self._calls.is_last_closed
        )
        if not is_past_limit:
            return usage.output >= prompt.max_tokens
        # Some providers' limit is for the answer alone, without the reasoning.
        if usage.reasoning:
            return usage.output - usage.reasoning >= prompt.max_tokens
        if self._reasoning_chars:
            return usage.output * (1 - self._reasoning_chars / self.chars) >= prompt.max_tokens
        # A gateway may count a cut text anew, so only the chunks show that the limit was ignored.
        return not passes_limit(pieces, prompt)

    def _checked_text(self, *, is_cut: bool) -> str:
        text = self._content = storable("".join(self._pieces))
        self._check_size(len(text) if text.isascii() else len(text.encode()))
        if is_cut:
            checks.require_no_loop(self._latest_text())
            if not self._prompt.has_own_limit:
                return text  # the router will discard it and look for more room
        tag, reasoned = self._model.reasoning_tag, bool(self._reasoning)
        cut_by = "max_tokens ended" if is_cut else None
        if not is_cut and (stops := stops_in(self._prompt.step.sampling)):
            # A token that the step did not name is the model's own end.
            is_asked_token = self._stop_token is not None and self._stop_token in stops
            if self._stop_string is not None or is_asked_token:
                cut_by = "stop ended"
            elif not self._names_stops and self._calls is None:
                cut_by = "stop may have ended"
        return checks.answer_in(
            text, tag, reasoned=reasoned, cut_by=cut_by, calls_tools=self._calls is not None
        )

    def _quality(self) -> float | None:
        if self._model.quality == "logprobs" or self._prompt.is_for_judge:
            return self._chance_sum / self._chance_count if self._chance_count else None
        # A server's score of a continuation is not one of the whole.
        has_score = self._model.quality == "field" and self._prompt.join is None
        return valid_score(self._score) if has_score else None


def valid_score(value: object) -> float | None:
    if isinstance(value, int | float) and not isinstance(value, bool) and 0 <= value <= 1:
        return float(value)
    return None
