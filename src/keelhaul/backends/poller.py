"""Watches the sockets that lead to model servers, apart from the event loop's own.

A busy process holds a thousand streams, and nearly all that comes on them can wait a moment. Waking
for each chunk leaves the processor's caches cold, so while chunks come thick and fast the sockets
are read together, a few times in a hundredth of a second.
"""

import asyncio
import select
from typing import Protocol

# The longest that the end of a stream or a watched token waits to be seen.
POLL_S = 0.004
# Edge-triggered, so that a socket is registered once, for both directions.
_EVENTS = select.EPOLLIN | select.EPOLLOUT | select.EPOLLRDHUP | select.EPOLLET
_USUAL_EVENTS = select.EPOLLIN | select.EPOLLOUT
_MOST_A_TURN = 512


class Watched(Protocol):
    def on_ready(self, now: float) -> None:
        """The socket may have changed, and is not reported again until it changes once more."""

    def on_close(self, is_reset: bool, /) -> None: ...


class Poller:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._epoll = select.epoll()
        self._watched: dict[int, Watched] = {}
        self._woken_at = 0.0
        self._timer: asyncio.Handle | None = None
        loop.add_reader(self._epoll.fileno(), self._on_wake)

    def add(self, descriptor: int, watched: Watched) -> None:
        self._epoll.register(descriptor, _EVENTS)
        self._watched[descriptor] = watched

    def forget(self, descriptor: int) -> None:
        """For a socket that is being closed, which takes it out of the kernel's set."""
        del self._watched[descriptor]

    def look_again(self, descriptor: int) -> None:
        """Report the socket once more, because something may be left to read."""
        if descriptor in self._watched:
            self._epoll.modify(descriptor, _EVENTS)

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if not self._epoll.closed:
            self._loop.remove_reader(self._epoll.fileno())
            self._epoll.close()

    def _on_wake(self) -> None:
        now = self._loop.time()
        if now - self._woken_at < POLL_S / 2:
            self._loop.remove_reader(self._epoll.fileno())
            self._timer = self._loop.call_later(POLL_S, self._on_timer)
        self._woken_at = now
        self._report(self._epoll.poll(0, _MOST_A_TURN), now)

    def _on_timer(self) -> None:
        ready = self._epoll.poll(0, _MOST_A_TURN)
        if len(ready) == _MOST_A_TURN:
            self._timer = self._loop.call_soon(self._on_timer)
        elif ready:
            self._timer = self._loop.call_later(POLL_S, self._on_timer)
        else:
            self._loop.add_reader(self._epoll.fileno(), self._on_wake)
        self._report(ready, self._loop.time())

    def _report(self, ready: list[tuple[int, int]], now: float) -> None:
        find = self._watched.get
        for descriptor, events in ready:
            # An earlier one's reader may have closed this one.
            if (watched := find(descriptor)) is None:
                continue
            try:
                watched.on_ready(now)
                if events > _USUAL_EVENTS and find(descriptor) is watched:
                    # A hang-up or an error lies behind any data, so it takes a read of its own.
                    watched.on_ready(now)
            except Exception as error:
                # The others will not be reported again, so they must still get their turn.
                self._loop.call_exception_handler({"message": "a read failed", "exception": error})
                self._loop.call_soon(watched.on_close, True)
