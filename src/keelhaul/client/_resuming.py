"""What the adapter for model SDKs does for one call, apart from sending and waiting."""

import re
import secrets
import time
from collections.abc import Sequence
from contextvars import ContextVar

import httpx2
import msgspec

_KEY, _RESUME = "Idempotency-Key", "Keelhaul-Resume"
_CALLS = ("/chat/completions", "/responses", "/messages")
_MARK = re.compile(rb"^: (?:at ([0-9.]+)|end)\n\n", re.MULTILINE)
# A node sends an event at least every 10 s.
_SILENCE_S = 15.0
_CONNECT_S, _PAUSE_S = 2.0, 0.1
# An SDK repeats a call in the thread or task that made it. This is that call's digest and key.
_last_call = ContextVar[tuple[int, str]]("_last_call", default=(0, ""))


class _Body(msgspec.Struct):
    stream: object = None


class Nodes:
    """The addresses that a client may use. All its calls keep to one until that fails."""

    def __init__(self, urls: Sequence[str]) -> None:
        if isinstance(urls, str):
            raise TypeError("`nodes` must be a list of URLs.")
        self.urls = [httpx2.URL(url) for url in urls]
        if not all(url.scheme in ("http", "https") and url.host for url in self.urls):
            raise ValueError("Each of `nodes` must begin with http:// or https://.")
        self.turn = 0


class Call:
    def __init__(self, request: httpx2.Request, nodes: Nodes, patience_s: float) -> None:
        """The request's body must have been read."""
        self._request, self._nodes, self._patience_s = request, nodes, patience_s
        url = request.url
        others = [url.copy_with(scheme=n.scheme, host=n.host, port=n.port) for n in nodes.urls]
        self._urls = list(dict.fromkeys([url, *others]))
        self._turn, self._failures, self._failing_since = nodes.turn, 0, 0.0
        self._headers = httpx2.Headers(request.headers)
        del self._headers["Host"]
        self._timeouts = dict(request.extensions.get("timeout", {}))
        self._timeouts["connect"] = min(self._timeouts.get("connect") or _CONNECT_S, _CONNECT_S)
        self._is_repeatable = request.method == "POST" and url.path.endswith(_CALLS)
        self._has_own_key = self._is_repeatable and _KEY not in self._headers
        if self._has_own_key:
            self._headers[_KEY] = _key_for(request)
        if self._is_repeatable and _is_streamed(request.content):
            self._headers.update({_RESUME: "start", "Accept-Encoding": "identity"})
            self._timeouts["read"] = min(self._timeouts.get("read") or _SILENCE_S, _SILENCE_S)
        # What has come since the last cursor. A repeat would send it again.
        self._held, self._job_path = bytearray(), ""
        self.has_ended = False

    def request(self) -> httpx2.Request:
        self._held.clear()
        return self._to(self._request.method, self._url, self._headers, self._request.content)

    def tries_next_node(self, response: httpx2.Response | None) -> bool:
        """For the first reply, or for the lack of one. The SDK makes any further rounds."""
        if response is not None and response.status_code not in (503, 504):
            return False
        self._move_on()
        return self._is_repeatable and self._failures < len(self._urls)

    def is_resumable(self, response: httpx2.Response) -> bool:
        """If so, its bytes must go through `take`."""
        if response.status_code != 200 or _RESUME not in response.headers:
            return False
        self._job_path = response.headers["Location"]
        return True

    def take(self, data: bytes) -> bytes:
        """The events that the SDK may now have."""
        searched = max(self._held.rfind(b"\n\n"), 0)
        self._held += data
        if not (marks := list(_MARK.finditer(self._held, searched))):
            return b""
        end, cursor = marks[-1].end(), marks[-1][1]
        if cursor is None:
            self.has_ended = True
        else:
            self._headers[_RESUME] = cursor.decode()
        events, self._held = _MARK.sub(b"", bytes(self._held[:end])), self._held[end:]
        # A node that resumes the stream and then sends nothing has not helped.
        self._failures = 0 if events else self._failures
        return events

    def pause_s(self, refusal: httpx2.Response | None) -> float | None:
        """How long to wait before resuming a cut stream, or None to give up."""
        if not self._failures:
            self._failing_since = time.monotonic()
        self._move_on()
        is_final = refusal is not None and refusal.status_code not in (429, 502, 503, 504)
        if is_final or time.monotonic() - self._failing_since >= self._patience_s:
            return None
        return min(_PAUSE_S * (self._failures - 1), 1.0)

    def cancellation(self) -> httpx2.Request | None:
        """A keyed chat outlasts a hang-up, but nobody else could come back with our own key."""
        if self.has_ended or not self._has_own_key:
            return None
        prefix = self._url.path.rpartition("/v1/")[0]
        url = self._url.copy_with(path=f"{prefix}{self._job_path}/cancel", query=None)
        keys = {k: v for k, v in self._headers.items() if k in ("authorization", "x-api-key")}
        self._timeouts["read"] = _CONNECT_S
        return self._to("POST", url, httpx2.Headers(keys), b"")

    @property
    def _url(self) -> httpx2.URL:
        return self._urls[self._turn % len(self._urls)]

    def _to(
        self, method: str, url: httpx2.URL, headers: httpx2.Headers, body: bytes
    ) -> httpx2.Request:
        extensions = {**self._request.extensions, "timeout": self._timeouts}
        return httpx2.Request(method, url, headers=headers, content=body, extensions=extensions)

    def _move_on(self) -> None:
        self._failures += 1
        self._nodes.turn = self._turn = self._turn + 1


def _is_streamed(body: bytes) -> bool:
    try:
        return msgspec.json.decode(body, type=_Body).stream is True
    except msgspec.DecodeError:
        return False  # The node will say what is wrong with it.


def _key_for(request: httpx2.Request) -> str:
    digest, (last_digest, key) = hash((request.url, request.content)), _last_call.get()
    if request.headers.get("X-Stainless-Retry-Count", "0") == "0" or digest != last_digest:
        _last_call.set((digest, key := secrets.token_hex(16)))
    return key
