"""Hand an answer's text to a watcher while it streams."""

from collections.abc import Callable
from typing import Protocol

from keelhaul.backends.checks import is_blank
from keelhaul.backends.chunks import storable
from keelhaul.backends.reasoning import (
    USUAL_TAG,
    after_reasoning,
    begins_with_tag,
    inside_block,
    start_of,
    tag_of,
)
from keelhaul.jobs.transcript import MARK, unmarked


class Audience(Protocol):
    # The text's key in `eventloop/listeners.py` while it has just one reader, or else 0.
    sole_source: int

    def relay(self, offset: int, text: str) -> bool:
        """Takes text ahead of the watcher, which will be given it too. False if it took none."""


# Called with an offset in code points, and the text that starts there. It returns an audience if it
# has passed the text on, and will pass on all the rest.
Watcher = Callable[[int, str], Audience | None]
# Each search reads all the text. One that keeps quoting the tag is held until its end.
_MOST_SEARCHES = 32
# Reasoning that no client asked for is passed on only so that the step can be continued. So it goes
# in pieces of at least this size, and a step that reasons for longer than the bound is not.
_UNSHOWN_PIECE_CHARS, MOST_KEPT_REASONING_CHARS = 256, 1 << 20


class DraftStream:
    """What the watcher gets is a transcript, with the start of the output that would be committed.

    So text is held back while it may yet prove to be reasoning, a blank answer, or half of a
    character. Whatever is still held at the end is only in the Completion.
    """

    __slots__ = (
        "_has_new_closing",
        "_held",
        "_is_in_closing_line",
        "_is_opened",
        "_keeps_reasoning",
        "_offset",
        "_on_start",
        "_pieces_seen",
        "_searches",
        "_shows_reasoning",
        "_tag",
        "_thought_chars",
        "_thoughts",
        "_thoughts_seen",
        "audience",
        "watcher",
    )

    def __init__(
        self,
        watcher: Watcher,
        reasoning_tag: str | None,
        on_start: Callable[[bool], None] = lambda is_complete: None,
        *,
        shows_reasoning: bool = False,
        keeps_reasoning: bool = False,
    ) -> None:
        """`on_start` is told, before the first text, whether the watcher has all that led to it."""
        self._on_start = on_start
        self.watcher = watcher
        self.audience: Audience | None = None
        self._tag = reasoning_tag
        self._is_opened = False
        self._shows_reasoning, self._keeps_reasoning = shows_reasoning, keeps_reasoning
        # The reasoning that has yet to be passed on.
        self._thoughts = ""
        # The transcript's length, from its first text on, and how much of that came before.
        self._offset = self._thought_chars = self._thoughts_seen = 0
        self._pieces_seen = 0
        self._held = ""
        self._searches = 0
        # Whether a closing tag has come since the text was last searched for an answer.
        self._has_new_closing = False
        # Whether the latest closing tag's line has yet to end, which may show that it is quoted.
        self._is_in_closing_line = False

    @property
    def next_offset(self) -> int:
        """Where the next content will begin, if it will be passed on as it is. Otherwise 0."""
        return 0 if self._held else self._offset

    def think(self, thoughts: list[str]) -> None:
        """`thoughts` is all reasoning so far. What comes after the first text is not passed on."""
        if (self._shows_reasoning or self._keeps_reasoning) and not self._offset:
            fresh = self._thoughts = self._thoughts + "".join(thoughts[self._thoughts_seen :])
            self._thoughts_seen = len(thoughts)
            is_due = self._shows_reasoning or len(fresh) >= _UNSHOWN_PIECE_CHARS
            if is_due and not "\ud800" <= fresh[-1:] <= "\udbff":
                self._pass_thoughts()

    def _pass_thoughts(self) -> None:
        thoughts, self._thoughts, offset = self._thoughts, "", self._thought_chars
        if offset + len(thoughts) > MOST_KEPT_REASONING_CHARS:
            self._keeps_reasoning = False
        if thoughts and (self._shows_reasoning or self._keeps_reasoning):
            piece = ("" if offset else MARK) + unmarked(storable(thoughts))
            self._thought_chars += len(piece)
            self.watcher(offset, piece)

    def update(self, pieces: list[str], *, reasoned: bool) -> None:
        """`pieces` is all content so far. `reasoned` says that reasoning has a field of its own."""
        fresh = "".join(pieces[self._pieces_seen :])
        self._pieces_seen = len(pieces)
        if (offset := self._offset) and fresh and not self._held and fresh.isascii():
            self._offset = offset + len(fresh)
            self.audience = self.watcher(offset, fresh)
            return
        self._held += fresh
        text = self._held if self._offset else self._first_text(fresh, reasoned=reasoned)
        if not text:
            return
        if not self._offset:
            if self._tag and not (self._thought_chars or self._thoughts):
                self._thoughts = inside_block(self._held[: -len(text)], self._tag)
            self._pass_thoughts()
        ends_in_half = "\ud800" <= text[-1] <= "\udbff"
        text, self._held = (text[:-1], text[-1]) if ends_in_half else (text, "")
        if text := storable(text):
            if not self._offset:
                if self._thought_chars:
                    text = MARK + text
                elif text.startswith(MARK):
                    text = 2 * MARK + text
                self._offset = self._thought_chars
                has_reasoning = self._keeps_reasoning and self._thought_chars > 0
                self._on_start(has_reasoning or not (reasoned or self._tag))
            self._offset += len(text)
            self.audience = self.watcher(self._offset - len(text), text)

    def _first_text(self, fresh: str, *, reasoned: bool) -> str | None:
        if self._tag != "" and (self._tag is None or reasoned) and not self._is_opened:
            # There is a block only if the text begins with one of its tags.
            tag = self._tag or USUAL_TAG
            if fresh.isspace():
                return None
            start = start_of(self._held)
            if f"<{tag}".startswith(start) or f"</{tag}>".startswith(start):
                return None
            self._is_opened = bool(tag_of(start, self._tag)) and begins_with_tag(start, tag)
            self._tag, fresh = tag if self._is_opened else "", self._held
        if not self._tag:
            return None if is_blank(fresh) else self._held
        # Only the end is searched, so that long reasoning is not read again for each token.
        closing = f"</{self._tag}>"
        self._has_new_closing |= closing in self._held[-len(fresh) - len(closing) :]
        self._has_new_closing |= self._is_in_closing_line and "\n" in fresh
        if not self._has_new_closing or is_blank(fresh) or self._searches >= _MOST_SEARCHES:
            return None
        after_closing = self._held.rpartition(closing)[2]
        if is_blank(after_closing) or f"<{self._tag}".startswith(start_of(after_closing)):
            return None
        self._has_new_closing, self._is_in_closing_line = False, "\n" not in after_closing
        self._searches += 1
        text = after_reasoning(self._held, self._tag, is_whole=False)
        return None if text is None or is_blank(text) else text
