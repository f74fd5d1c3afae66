"""Turns the attempts at a chat's step into one stream of events, which never repeats its text."""

import re
import zlib
from dataclasses import dataclass, field

from keelhaul.api.chat_reply import Outcome, Place, ReplyFormat
from keelhaul.jobs.problem import Problem, invalid
from keelhaul.jobs.transcript import TranscriptReader, unmarked

# A request with this header gets a cursor after each group of events, and may give one to go on
# from. See "Resuming a stream" in docs/live-streams.md.
RESUME = "Keelhaul-Resume"
CURSOR = r"^(start|[0-9]{1,10}(\.[0-9]{1,10}){7})$"
_HEAD_CHARS = 256


def superseded(job_id: str) -> Problem:
    detail = f"The text so far is not the output of job {job_id}. Wait for the job."
    return Problem(502, "stream_superseded", detail)


@dataclass(slots=True)
class _Sent:
    """Stands for a text that was sent, of which a crowd must not keep a copy each."""

    chars: int = 0
    checksum: int = 0
    head: str = ""

    def add(self, text: str) -> None:
        if _HEAD_CHARS > self.chars == len(self.head):
            self.head += text[:_HEAD_CHARS]
        self.chars += len(text)
        self.checksum = zlib.crc32(text.encode(), self.checksum)

    def rest_of(self, text: str, repeated: "_Sent") -> str | None:
        """What is new in a piece of a text that began again, or None if that is another text.

        `repeated` gathers the pieces. A difference past the head shows only once it has caught up.
        """
        old_chars = self.chars - repeated.chars
        repeated.add(text[:old_chars])
        if repeated.chars == self.chars:
            is_same = repeated.checksum == self.checksum
        else:
            is_same = self.head.startswith(repeated.head[: len(self.head)])
        return text[old_chars:] if is_same else None


@dataclass(slots=True)
class _Attempt:
    """What has come of the attempt at hand."""

    reader: TranscriptReader = field(default_factory=TranscriptReader)
    thoughts: list[str] = field(default_factory=list)
    # Each is None once the attempt has caught up with what was sent.
    repeated_thoughts: _Sent | None = field(default_factory=_Sent)
    repeated_text: _Sent | None = field(default_factory=_Sent)


class Narrator:
    """Each method returns the events to send, and raises `stream_superseded` for another text.

    Reasoning is no part of the answer. If an attempt's differs from what was sent, that block ends
    and a new one begins.
    """

    __slots__ = ("_attempt", "_form", "_is_resumed", "_job_id", "_marks", "_text", "_thoughts")

    def __init__(self, job_id: str, form: ReplyFormat, cursor: str | None) -> None:
        """`cursor` has passed `check_cursor`."""
        self._job_id, self._form, self._marks = job_id, form, cursor is not None
        self._text, self._thoughts, self._attempt = _Sent(), _Sent(), _Attempt()
        self._is_resumed = cursor not in (None, "start")
        if cursor is not None and self._is_resumed:
            chars, checksum, thought_chars, thought_checksum, *place = map(int, cursor.split("."))
            self._text = _Sent(chars, checksum)
            self._thoughts = _Sent(thought_chars, thought_checksum)
            form.place = Place(*place)

    def opening(self) -> bytes:
        return self._marked(b"" if self._is_resumed else self._form.opening())

    def heartbeat(self) -> bytes:
        return self._marked(self._form.heartbeat())

    def begin_attempt(self) -> None:
        self._attempt = _Attempt()

    @property
    def is_in_step(self) -> bool:
        """Whether the attempt's next piece is sure to be new text."""
        return self._attempt.repeated_text is None

    def add(self, piece: str) -> bytes:
        """The next piece of the attempt's transcript."""
        if self.is_in_step:
            return self.add_text(piece)
        thoughts, text = self._attempt.reader.split(piece)
        events = self._think(thoughts) + self._write(text)
        return events and self._marked(events)

    def add_text(self, text: str) -> bytes:
        """As `add`, while it `is_in_step`. This runs for every piece of every live chat."""
        self._text.add(text)
        events = self._form.text(text)
        return self._marked(events) if self._marks else events

    def frame(self) -> tuple[bytes, bytes] | None:
        """What `add_text` now puts around the inside of a JSON string, if that never varies."""
        if self._marks or not self._form.has_fixed_frame:
            return None
        before, _, after = self._form.text("").rpartition(b'""')
        return before + b'"', b'"' + after

    def note_sent(self, text: str) -> None:
        """The text went out in that frame."""
        self._text.add(text)

    def closing(self, outcome: Outcome) -> bytes:
        self.begin_attempt()
        if len(outcome.text) < self._text.chars:
            raise superseded(self._job_id)
        events = self._think(unmarked(outcome.reasoning or ""))
        events += self._write(outcome.text) + self._end_thoughts()
        return events + self._form.closing(outcome) + b": end\n\n" * self._marks

    def error(self, problem: Problem) -> bytes:
        """With no mark of the end, the client may try another node first."""
        is_final = problem.code not in ("outcome_unknown", "unavailable")
        return self._form.error(problem) + b": end\n\n" * (self._marks and is_final)

    def _think(self, thoughts: str) -> bytes:
        attempt, events = self._attempt, b""
        if not (thoughts and self._form.streams_reasoning) or self._text.chars:
            return b""
        attempt.thoughts.append(thoughts)
        if attempt.repeated_thoughts is not None:
            rest = self._thoughts.rest_of(thoughts, attempt.repeated_thoughts)
            if rest is None:
                return self._think_anew()
            if attempt.repeated_thoughts.chars == self._thoughts.chars:
                attempt.repeated_thoughts = None
            thoughts = rest
        if thoughts:
            self._thoughts.add(thoughts)
            events += self._form.reasoning(thoughts)
        return events

    def _think_anew(self) -> bytes:
        thoughts, events = "".join(self._attempt.thoughts), self._form.end_reasoning(None)
        self._thoughts, self._attempt.repeated_thoughts = _Sent(), None
        self._thoughts.add(thoughts)
        return events + (self._form.reasoning(thoughts) if thoughts else b"")

    def _end_thoughts(self) -> bytes:
        place, attempt = self._form.place, self._attempt
        is_behind = place.is_in_reasoning and attempt.repeated_thoughts is not None
        events = self._think_anew() if is_behind else b""
        if place.is_in_reasoning:
            events += self._form.end_reasoning("".join(attempt.thoughts))
        attempt.thoughts = []
        return events

    def _write(self, text: str) -> bytes:
        repeated = self._attempt.repeated_text
        if not text or repeated is None:
            return b""
        if (rest := self._text.rest_of(text, repeated)) is None:
            raise superseded(self._job_id)
        if repeated.chars == self._text.chars:
            self._attempt.repeated_text = None
        if not rest:
            return b""
        self._text.add(rest)
        return self._end_thoughts() + self._form.text(rest)

    def _marked(self, events: bytes) -> bytes:
        if not self._marks:
            return events
        text, thoughts = self._text, self._thoughts
        sent = text.chars, text.checksum, thoughts.chars, thoughts.checksum
        place = self._form.place
        blocks = place.reasoning_blocks, place.is_in_reasoning, place.is_in_text, place.events
        return events + b": at %d.%d.%d.%d" % sent + b".%d.%d.%d.%d\n\n" % blocks


def check_cursor(cursor: str | None, *, has_key: bool) -> None:
    if cursor is not None and not (has_key and re.fullmatch(CURSOR, cursor)):
        raise invalid(f"{RESUME} needs an Idempotency-Key, and `start` or a cursor of the stream.")
