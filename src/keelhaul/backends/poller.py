"""Tells connections to model servers when their sockets are ready.

The event loop's transports would run Python for every read. These sockets are in `epoll` sets of
their own instead, where a read that an inlet deals with by itself costs next to none.
"""

import asyncio
import select
from collections.abc import Callable
from typing import Protocol

from keelhaul.eventloop.ticks import CYCLE_S, until_tick_s

# With fewer connections than this, few reads would share a cycle, so none waits for one.
PACED_FROM_CONNECTIONS = 128
_MOST_READY = 4096


class Polled(Protocol):
    def receive(self, now: float) -> None: ...

    def on_writable(self) -> None: ...


class Cycle:
    """When paced sockets are read. An executor has them read just before it commits its outputs."""

    length_s = CYCLE_S

    def until_next_s(self) -> float:
        return until_tick_s(self.length_s)

    def run(self, read: Callable[[], None]) -> None:
        read()


class Poller:
    """A socket is prompt, and wakes the loop, or paced, and is read at most once in each cycle."""

    def __init__(self, loop: asyncio.AbstractEventLoop, cycle: Cycle) -> None:
        self.loop, self._cycle = loop, cycle
        self._polled: dict[int, Polled] = {}
        self._paced_fds: set[int] = set()
        self._timer: asyncio.TimerHandle | None = None

    def add(self, fd: int, polled: Polled) -> None:
        """The socket is connecting, so it begins by waiting to write."""
        if not self._polled:
            # The sets exist only while they have sockets, so nobody has to close a poller.
            self._prompt, self._paced = select.epoll(), select.epoll()
            self.loop.add_reader(self._prompt.fileno(), self._poll, self._prompt)
        self._prompt.register(fd, select.EPOLLIN | select.EPOLLOUT)
        self._polled[fd] = polled

    def remove(self, fd: int) -> None:
        (self._paced if fd in self._paced_fds else self._prompt).unregister(fd)
        self._paced_fds.discard(fd)
        del self._polled[fd]
        if not self._polled:
            self.loop.remove_reader(self._prompt.fileno())
            self._prompt.close()
            self._paced.close()

    def await_room(self, fd: int, on: bool) -> None:
        self.make_prompt(fd)
        self._prompt.modify(fd, select.EPOLLIN | select.EPOLLOUT * on)

    def pace(self, fd: int) -> None:
        """The socket must have nothing to write."""
        if len(self._polled) < PACED_FROM_CONNECTIONS:
            self.make_prompt(fd)
        elif fd not in self._paced_fds:
            self._paced.register(fd, select.EPOLLIN)
            self._prompt.unregister(fd)
            self._paced_fds.add(fd)
            if self._timer is None:
                self._poll_paced_later()

    def make_prompt(self, fd: int) -> None:
        if fd in self._paced_fds:
            self._prompt.register(fd, select.EPOLLIN)
            self._paced.unregister(fd)
            self._paced_fds.remove(fd)

    def _poll_paced_later(self) -> None:
        self._timer = self.loop.call_later(self._cycle.until_next_s(), self._poll_paced)

    def _poll_paced(self) -> None:
        self._timer = None
        if self._paced_fds:
            self._poll_paced_later()
            self._cycle.run(lambda: self._poll(self._paced))

    def _poll(self, sockets: select.epoll) -> None:
        # A callback may close any socket, and a new one may take its number. So each is looked up
        # first, and a closed connection reads nothing.
        ready = [(self._polled[fd], events) for fd, events in sockets.poll(0, _MOST_READY)]
        now = self.loop.time()
        for polled, events in ready:
            if events & select.EPOLLOUT:
                polled.on_writable()
            if events != select.EPOLLOUT:
                polled.receive(now)
