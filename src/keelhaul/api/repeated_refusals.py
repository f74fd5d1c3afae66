"""Sheds a flood's requests straight from the socket, since parsing HTTP is most of their cost.

A client's requests on one connection nearly always have the same head, but for their lengths. So
once such a request has been shed, later ones need no parsing to tell their path and their tenant.
Whatever is in doubt, such as a request that arrives in pieces, goes the usual way.
"""

import re
import time
from collections.abc import Callable
from typing import cast

from aiohttp import web
from aiohttp.helpers import rfc822_formatted_time

_END = b"\r\n\r\n"
_LONGEST_HEAD = 8 << 10
_LENGTH = re.compile(rb"\r\ncontent-length: ?([0-9]{1,9})(?=\r\n)", re.IGNORECASE)
# These differ from one request to the next, and a refusal does not depend on their values.
_VARYING = re.compile(
    rb"\r\n(content-length|traceparent|keelhaul-request-id):[ -~]*", re.IGNORECASE
)
# A request is parsed again this often, which also keeps the connection from counting as idle.
_VALID_S = 2.0

# Given the body of another request like the one that was shed, its refusal if it is shed too.
Judge = Callable[[bytes], web.Response | None]


class RepeatedRefusals:
    """One connection's."""

    __slots__ = ("_head", "_judge", "_received", "_shed_head", "_valid_until")

    def __init__(self) -> None:
        # Of the present request. The count is None once it is unknown where a request begins.
        self._head = b""
        self._received: int | None = 0
        self._judge: Judge | None = None
        self._shed_head, self._valid_until = b"", 0.0

    def count(self, data: bytes) -> None:
        """Call with all bytes that go to the parser."""
        if self._received == 0:
            self._head = _head_of(data)
        if self._received is not None:
            self._received += len(data)

    def end_request(self, body_bytes: int, judge: Judge | None) -> None:
        """`judge` is given if the request was shed."""
        is_whole = self._head and self._received == len(self._head) + body_bytes
        self._received = 0 if is_whole else None
        if judge is not None and is_whole:
            self._judge, self._shed_head = judge, _VARYING.sub(b"", self._head)
            self._valid_until = time.monotonic() + _VALID_S

    def reply_to(self, data: bytes) -> bytes | None:
        """The whole reply, if these bytes are exactly one request and that is shed."""
        if self._judge is None or self._received != 0:
            return None
        if time.monotonic() > self._valid_until:
            self._judge = None
            return None
        lengths = _LENGTH.findall(head := _head_of(data))
        if len(lengths) != 1 or len(head) + int(lengths[0]) != len(data):
            return None
        if _VARYING.sub(b"", head) != self._shed_head:
            return None
        refusal = self._judge(data[len(head) :])
        return None if refusal is None else _encode(refusal)


def _head_of(data: bytes) -> bytes:
    end = data.find(_END, 0, _LONGEST_HEAD)
    return b"" if end < 0 else data[: end + len(_END)]


def _encode(response: web.Response) -> bytes:
    body = cast(bytes, response.body)
    headers = {**response.headers, "Content-Length": len(body), "Date": rfc822_formatted_time()}
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"HTTP/1.1 {response.status} {response.reason}\r\n{lines}\r\n".encode() + body
