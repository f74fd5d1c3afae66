"""The HTTP side of a streamed chat."""

import asyncio
import os
import resource
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec
from aiohttp import HttpVersion11

from keelhaul.api import replies
from keelhaul.api.call import Call
from keelhaul.eventloop.listeners import Borrower

# A loan takes a descriptor, but none past this share of those that the process may have.
_LENT_BELOW = 0.8


class _Loan(NamedTuple):
    inlet: Borrower
    fd: int
    told: Sequence[Callable[[str], None]]


class ChatStream:
    """A stream whose status is sent only with its first event, so that it may yet be a 400."""

    __slots__ = ("_call", "_ends_by_closing", "_idle", "_loan", "_opening", "_writing", "response")

    def __init__(self, call: Call, opening: bytes) -> None:
        self.response = replies.event_stream(call.http)
        self._call, self._opening = call, opening
        # HTTP/1.0 ends a reply by closing the connection, and so does a crash.
        self._ends_by_closing = call.http.version < HttpVersion11
        self._writing: asyncio.Task[None] | None = None
        # The transport, while the reply is chunked and no task is writing to it.
        self._idle: asyncio.Transport | None = None
        self._loan: _Loan | None = None

    @property
    def has_begun(self) -> bool:
        return self._writing is not None

    def open(self) -> None:
        if not self.has_begun:
            self._write_in_turn(b"")

    @property
    def is_clear(self) -> bool:
        """Whether the kernel has all that was written, so that `write_now` may be called."""
        idle = self._idle
        return idle is not None and not (idle.is_closing() or idle.get_write_buffer_size())

    def write_now(self, events: bytes) -> None:
        """For live text, whose way through a task and aiohttp would cost more than sending it."""
        if events and self._idle is not None:
            self._idle.write(b"%x\r\n%b\r\n" % (len(events), events))

    def lend(
        self,
        inlet: Borrower,
        frame: tuple[bytes, bytes],
        permit: object,
        told: Sequence[Callable[[str], None]],
    ) -> bool:
        """Lets the inlet write to the socket. Each of `told` gets its text at the recall."""
        if self._idle is None or not self.is_clear or self._idle.get_extra_info("ssl_object"):
            return False
        # The transport's own number may pass to another client as soon as this one hangs up.
        try:
            fd = os.dup(self._idle.get_extra_info("socket").fileno())
        except OSError:
            return False
        if fd > _LENT_BELOW * resource.getrlimit(resource.RLIMIT_NOFILE)[0]:
            os.close(fd)
            return False
        inlet.borrow(fd, *frame, permit)
        self._loan = _Loan(inlet, fd, told)
        return True

    def recall(self) -> None:
        if (loan := self._loan) is None:
            return
        self._loan = None
        quoted, unsent = loan.inlet.give_back()
        os.close(loan.fd)
        if unsent and self._idle is not None and not self._idle.is_closing():
            self._idle.write(unsent)
        text = msgspec.json.decode(quoted, type=str)
        for tell in loan.told:
            tell(text)

    async def write(self, events: bytes) -> None:
        """Events go out in the order of these calls, even if a caller is then cancelled."""
        # aiohttp's writers all wait on one future, so cancelling one would break the next.
        await asyncio.shield(self._write_in_turn(events))

    async def end(self, events: bytes) -> None:
        """The caller has reserved the memory for these, if they are large."""
        call = self._call
        self.recall()
        if not self.is_clear:
            await self.write(b"")
        await call.send(self.response, events)
        if self._ends_by_closing:
            await call.connection.flush()
            call.connection.reset_at_close(resets=False)

    def close(self) -> None:
        """A failed write's traceback holds this stream, and that cycle would keep the request."""
        self.recall()
        self._writing = None

    def _write_in_turn(self, events: bytes) -> asyncio.Task[None]:
        self.recall()
        self._idle = None
        self._writing = asyncio.create_task(self._write_after(self._writing, events))
        self._writing.add_done_callback(_mark_seen)
        return self._writing

    async def _write_after(self, earlier: asyncio.Task[None] | None, events: bytes) -> None:
        if earlier is not None:
            try:
                await earlier
            finally:
                del earlier  # Its error's traceback would hold it through this frame.
        else:
            if self._ends_by_closing:
                self._call.connection.reset_at_close(resets=True)
            await self.response.prepare(self._call.http)
            events, self._opening = self._opening + events, b""
        if events:
            await self.response.write(events)
        if self._writing is asyncio.current_task() and not self._ends_by_closing:
            self._idle = self._call.connection.transport


def _mark_seen(write: asyncio.Task[None]) -> None:
    """A write that fails has lost its client, which the handler hears of anyway."""
    if not write.cancelled():
        write.exception()
