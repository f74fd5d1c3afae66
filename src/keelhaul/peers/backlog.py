"""Gives the messages of many links only a part of each turn of the loop.

The loop reads every socket that has bytes. With hundreds of busy links a turn can last seconds, and
the heartbeats on a few others wait as long. A leader is then taken for dead, and the requests that
this fails come back as more load. See journal/a-starved-bare-majority.md.
"""

import asyncio
import time
from collections import OrderedDict, deque
from collections.abc import Callable

from keelhaul.peers.link import SILENCE_S, Link

# They get the first of these in a turn, or up to the second if other work makes the turns long.
_TURN_S, _LONGEST_TURN_S = 0.05, 0.2
# With more waiting, turns grow again, and TCP holds the senders back.
_MOST_BYTES = 64 << 20


class Backlog:
    def __init__(self, handle: Callable[[Link, memoryview], None]) -> None:
        self._handle = handle
        self._loop = asyncio.get_running_loop()
        # The links take turns, and each one's messages stay in order.
        self._waiting = OrderedDict[Link, deque[memoryview]]()
        self._bytes = 0
        # The loop's clock stands still within a turn, and so tells turns apart.
        self._turn_at = self._spent_s = 0.0
        # While a turn for the waiting messages is due: since when.
        self._due_since: float | None = None

    def holds(self, link: Link) -> bool:
        return link in self._waiting

    def handle_if_free(self, link: Link, message: memoryview) -> bool:
        """If it returns False, `add` the message or deal with it out of turn."""
        if (turn_at := self._loop.time()) != self._turn_at:
            self._turn_at, self._spent_s = turn_at, 0.0
        if self._waiting or self._spent_s >= _TURN_S:
            return False
        began = time.monotonic()
        self._handle(link, message)
        self._spent_s += time.monotonic() - began
        return True

    def add(self, link: Link, message: memoryview) -> None:
        self._waiting.setdefault(link, deque()).append(message)
        self._bytes += len(message)
        while self._bytes > _MOST_BYTES:
            self._handle_next()
        self._take_turn_soon()

    def close(self, link: Link) -> None:
        """A process that stops sends its last words just before it hangs up."""
        for message in self._waiting.pop(link, ()):
            self._bytes -= len(message)
            if link.was_hung_up_on:
                self._handle(link, message)

    def _take_turn_soon(self) -> None:
        if self._waiting and self._due_since is None:
            self._due_since = time.monotonic()
            self._loop.call_soon(self._take_turn, self._due_since)

    def _take_turn(self, due_since: float) -> None:
        now, self._due_since = time.monotonic(), None
        if now - due_since > SILENCE_S:
            # As with bytes that piled up while the process was stopped, they are too old.
            for link in self._waiting:
                link.close()
            return
        until = now + min(max(_TURN_S, (now - due_since) / 2), _LONGEST_TURN_S)
        try:
            while self._waiting and time.monotonic() < until:
                self._handle_next()
        finally:
            self._take_turn_soon()

    def _handle_next(self) -> None:
        link, messages = self._waiting.popitem(last=False)
        message = messages.popleft()
        self._bytes -= len(message)
        if messages:
            self._waiting[link] = messages
        if link.was_hung_up_on or not link.closed:
            self._handle(link, message)
