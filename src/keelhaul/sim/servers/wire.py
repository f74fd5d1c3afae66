"""The bytes that a server sends, shaped and sized like vLLM's."""

import time
from http import HTTPStatus
from typing import Any

import msgspec

_encode = msgspec.json.Encoder().encode

STREAM_END = b"0\r\n\r\n"


def stream_head(*, keep_alive: bool) -> bytes:
    return (
        b"HTTP/1.1 200 OK\r\n"
        b"content-type: text/event-stream; charset=utf-8\r\n"
        b"transfer-encoding: chunked\r\n%b\r\n"
    ) % (b"" if keep_alive else b"connection: close\r\n")


def reply(status: int, body: Any) -> bytes:
    return page(status, _encode(body), b"application/json")


def page(status: int, text: bytes, kind: bytes = b"text/plain") -> bytes:
    head = b"HTTP/1.1 %d %b\r\ncontent-type: %b\r\ncontent-length: %d\r\n\r\n"
    return head % (status, HTTPStatus(status).phrase.encode(), kind, len(text)) + text


def error(status: int, message: str, kind: str = "server_error") -> dict[str, Any]:
    return {"error": {"message": message, "type": kind, "code": status}}


def error_reply(status: int, message: str, kind: str = "server_error") -> bytes:
    return reply(status, error(status, message, kind))


def event(data: bytes, field: bytes = b"data") -> bytes:
    return b"%x\r\n%b: %b\n\n\r\n" % (len(field) + len(data) + 4, field, data)


def error_event(field: bytes) -> bytes:
    return event(_encode(error(500, "The engine failed while generating.")), field)


DONE = event(b"[DONE]")
PING = event(b"ping", field=b"")


class Chunks:
    """The events of one completion."""

    def __init__(self, completion_id: int, model: str) -> None:
        self._head = (
            b'{"id":"chatcmpl-%016x","object":"chat.completion.chunk","created":%d,"model":%b,'
        ) % (completion_id, time.time(), _encode(model))

    def role(self, prompt_tokens: int | None = None) -> bytes:
        usage = b',"usage":{"prompt_tokens":%d}' % prompt_tokens if prompt_tokens else b""
        return self._choice(b'"role":"assistant","content":""', b"null", usage)

    def text(self, field: bytes, text: str) -> bytes:
        return self._choice(b'"%b":%b' % (field, _encode(text)), b"null")

    def call(self, tool: str, call_id: str | None) -> bytes:
        call = {"index": 0, "function": {"name": tool, "arguments": "{}"}}
        if call_id:
            call |= {"id": call_id, "type": "function"}
        return self._choice(b'"tool_calls":%b' % _encode([call]), b"null")

    def finish(self, reason: str, score: float | None) -> bytes:
        extra = b"" if score is None else b',"quality_score":%b' % _encode(score)
        return self._choice(b"", _encode(reason), extra)

    def usage(self, prompt: int, cached: int, completion: int, reasoning: int = 0) -> bytes:
        """Each is a count of tokens."""
        shape = b'%b"choices":[],"usage":{"prompt_tokens":%d,"completion_tokens":%d,'
        shape += b'"total_tokens":%d,"prompt_tokens_details":{"cached_tokens":%d}%b}}'
        details = b',"completion_tokens_details":{"reasoning_tokens":%d}' % reasoning
        counts = prompt, completion, prompt + completion, cached
        return event(shape % (self._head, *counts, details if reasoning else b""))

    def _choice(self, delta: bytes, reason: bytes, extra: bytes = b"") -> bytes:
        shape = b'%b"choices":[{"index":0,"delta":{%b},"logprobs":null,"finish_reason":%b}]%b}'
        return event(shape % (self._head, delta, reason, extra))
