"""Sheds a flood's requests straight from the socket, since parsing HTTP is most of their cost.

A client's requests nearly always have the same head, but for their lengths. So once such a request
has been shed, later ones need no parsing to tell their path and their tenant. Whatever is in doubt,
such as a head that arrives in pieces or a body that is slow, goes the usual way.
"""

import asyncio
import re
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import cast

from aiohttp import web
from aiohttp.helpers import rfc822_formatted_time

from keelhaul.api import limits

_END = b"\r\n\r\n"
_LONGEST_HEAD = 8 << 10
_LENGTH = re.compile(rb"\r\ncontent-length: ?([0-9]{1,9})(?=\r\n)", re.IGNORECASE)
# These differ from one request to the next, and a refusal does not depend on their values.
_VARYING = re.compile(
    rb"\r\n(content-length|traceparent|keelhaul-request-id):[ -~]*", re.IGNORECASE
)
# A request with each head is parsed again this often, and so checked as any other.
_VALID_S = 2.0
# The same for each connection, which would otherwise come to count as idle.
_UNPARSED_S = 30.0
_MOST_HEADS = 256
# Bodies that are still arriving count toward no tenant's share, so they get little time and room.
_HELD_S, _MOST_HELD_BYTES = 1.0, 32 << 20

# Given the body of another request like the one that was shed, its reply if it is shed too. It
# calls its second argument if the request has had its chance of that, and escaped.
Judge = Callable[[bytes, Callable[[], None]], bytes | None]


class ShedHeads:
    """The heads of the requests that one process has just shed."""

    def __init__(self) -> None:
        self.held_bytes = 0
        self._judges: dict[bytes, tuple[Judge, float]] = {}

    def add(self, head: bytes, judge: Judge) -> None:
        if len(self._judges) >= _MOST_HEADS:
            self._judges.clear()
        self._judges[_VARYING.sub(b"", head)] = judge, time.monotonic() + _VALID_S

    def judge_of(self, data: bytes) -> tuple[Judge, int, int] | None:
        """For bytes that begin a request. It comes with where the body begins and ends."""
        if not self._judges:
            return None
        likeness, now = _VARYING.sub(b"", head := _head_of(data)), time.monotonic()
        judge, valid_until = self._judges.get(likeness, (None, 0.0))
        if judge is None or now > valid_until:
            self._judges = {key: each for key, each in self._judges.items() if each[1] > now}
            return None
        lengths = _LENGTH.findall(head)
        if len(lengths) != 1 or int(lengths[0]) > limits.BODY_BYTES:
            return None
        return judge, len(head), len(head) + int(lengths[0])


class RepeatedRefusals:
    """One connection's."""

    __slots__ = ("_head", "_heads", "_held", "_parsed_at", "_received", "was_let_through")

    def __init__(self, heads: ShedHeads) -> None:
        self._heads = heads
        # Of the present request. The count is None once it is unknown where a request begins.
        self._head = b""
        self._received: int | None = 0
        self._parsed_at = time.monotonic()
        self._held: _Held | None = None
        # Whether the present request has already escaped being shed, and so is not judged again.
        self.was_let_through = False

    @property
    def is_holding(self) -> bool:
        return self._held is not None

    def count(self, data: bytes) -> None:
        """Call with all bytes that go to the parser."""
        if self._received == 0:
            self._head = _head_of(data)
        if self._received is not None:
            self._received += len(data)

    def end_request(self, body_bytes: int, judge: Judge | None) -> None:
        """`judge` is given if the request was shed."""
        is_whole = self._head and self._received == len(self._head) + body_bytes
        self._received, self._parsed_at = 0 if is_whole else None, time.monotonic()
        self.was_let_through = False
        if judge is not None and is_whole:
            self._heads.add(self._head, judge)

    def take(
        self, data: bytes, reply: Callable[[bytes], None], parse: Callable[[bytes], None]
    ) -> None:
        """For bytes that begin a request, or add to one that is held.

        They end up with `parse`, unless they make exactly one request and that is shed.
        """
        if (held := self._held) is None:
            is_known = self._received == 0 and time.monotonic() - self._parsed_at < _UNPARSED_S
            if not is_known or (found := self._heads.judge_of(data)) is None:
                parse(data)
                return
            held = self._held = _Held(*found, [])
        held.pieces.append(data)
        held.size += len(data)
        self._heads.held_bytes += len(data)
        if held.size < held.end and self._heads.held_bytes < _MOST_HELD_BYTES:
            loop = asyncio.get_running_loop()
            held.timer = held.timer or loop.call_later(_HELD_S, lambda: parse(self.release()))
            return
        data, is_whole = self.release(), held.size == held.end
        refusal = held.judge(data[held.start :], self._let_through) if is_whole else None
        if refusal is None:
            parse(data)
        else:
            reply(refusal)

    def release(self) -> bytes:
        """Gives up whatever is held."""
        held, self._held = self._held, None
        if held is None:
            return b""
        if held.timer is not None:
            held.timer.cancel()
        self._heads.held_bytes -= held.size
        return b"".join(held.pieces)

    def _let_through(self) -> None:
        self.was_let_through = True


@dataclass(slots=True)
class _Held:
    judge: Judge
    # Of the body.
    start: int
    end: int
    pieces: list[bytes]
    size: int = 0
    timer: asyncio.TimerHandle | None = None


def _head_of(data: bytes) -> bytes:
    end = data.find(_END, 0, _LONGEST_HEAD)
    return b"" if end < 0 else data[: end + len(_END)]


def encode(response: web.Response) -> bytes:
    body = cast(bytes, response.body)
    headers = {**response.headers, "Content-Length": len(body), "Date": rfc822_formatted_time()}
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"HTTP/1.1 {response.status} {response.reason}\r\n{lines}\r\n".encode() + body
