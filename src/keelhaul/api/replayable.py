"""The stream of a response in the background, which has the same events whenever it is read.

A client resumes it by an event's number alone. So the text is cut by a rule of its own, and not as
it arrives, and each number holds a checksum of the text up to there.
"""

import re
import zlib
from typing import Any

from keelhaul.api.chat_reply import Heading, Outcome
from keelhaul.api.narration import superseded
from keelhaul.api.responses_reply import ResponsesFormat, numbered_event
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.stored_response import StoredResponse

_CHECK_BITS = 24
# About a token or a word. Where a cut falls depends on no text past the next character.
_CUT = re.compile(r"\s{0,16}+(?:[!-~]{1,16}+|\S{1,2}+)?+")


class ReplayableFormat(ResponsesFormat):
    def __init__(self, heading: Heading, asked: StoredResponse, after: int | None = None) -> None:
        """The events up to the one with the number `after` are left out."""
        super().__init__(heading, asked)
        # An attempt's reasoning may be given up, and a later reader would not see it.
        self.streams_reasoning = False
        self._after, self._uncut, self._checksum = after, "", 0

    def text(self, text: str) -> bytes:
        *pieces, self._uncut = filter(None, _CUT.findall(self._uncut + text))
        return b"".join(map(self._piece, pieces))

    def heartbeat(self) -> bytes:
        return b": waiting\n\n"

    def closing(self, outcome: Outcome) -> bytes:
        events = (self._piece(self._uncut) if self._uncut else b"") + super().closing(outcome)
        if self._after is not None:
            raise superseded(self._heading.id)
        return events

    def error(self, problem: Problem) -> bytes:
        if self._after is not None:
            self.place.events, self._after = (self._after >> _CHECK_BITS) + 1, None
        return super().error(problem)

    def _piece(self, text: str) -> bytes:
        self._checksum = zlib.crc32(text.encode(), self._checksum)
        return super().text(text)

    def _encoded(self, kind: str, fields: dict[str, Any]) -> bytes:
        number = self.place.events << _CHECK_BITS | self._checksum % (1 << _CHECK_BITS)
        self.place.events += 1
        if self._after is None:
            return numbered_event(kind, number, fields)
        if number == self._after:
            self._after = None
        elif self.place.events > self._after >> _CHECK_BITS:
            raise superseded(self._heading.id)
        return b""
