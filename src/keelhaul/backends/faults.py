"""Turn a server's error into evidence for the router."""

import json
import re
import reprlib
import time
from email.utils import mktime_tz, parsedate_tz

from keelhaul.backends.overflow import asks_for_more, is_full_cache, read_overflow, says_too_long
from keelhaul.backends.redaction import MAX_MESSAGE_CHARS, brief, redacted
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Failure, Fault

# Only this much of an error is read, which bounds the time that searching it takes.
MAX_WORDING_CHARS = 2000

_SHALLOW = reprlib.Repr()
_SHALLOW.maxstring = MAX_MESSAGE_CHARS
# TGI gives no code to an error in the stream, so its labels stand for the usual statuses.
_TGI_STATUSES = {"Model is overloaded": 429, "Input validation error": 422}
# llama.cpp answers 500 to a request that it cannot read, and begins its message like this.
_UNREADABLE_REQUEST = re.compile(
    r"Failed to parse (tool|message|grammar)|JSON schema conversion failed"
    r"|Failed to initialize samplers|Unable to generate parser"
    r"|(Invalid|Unsupported|Missing|Expected) '?(tool|message|content|role|function)"
    r"|Cannot (use|specify|have) |Assistant response prefill|\w+ (param requires|input is not supp)"
    r"|input (\(\d+ tokens\) )?is too large to process"
    r"|\[json\.exception\.(type_error\.302|out_of_range\.403)\]"
)


class AttemptError(Exception):
    """The message is ours. Whatever came from outside goes in `wording`, which is redacted."""

    def __init__(
        self,
        fault: Fault,
        message: str,
        wording: str = "",
        *,
        status: int | None = None,
        retry_after_s: float | None = None,
        prompt_tokens: int | None = None,
        cut_tokens: int | None = None,
        is_blameless: bool = False,
    ) -> None:
        super().__init__(message)
        self.fault = fault
        self.wording = wording[:MAX_WORDING_CHARS]
        # The part of it that is no echo of the request. Only that is evidence about the server.
        self.own_wording = self.wording
        self.status = status
        self.retry_after_s = retry_after_s
        self.cut_text = False
        self.prompt_tokens = prompt_tokens
        self.cut_tokens = cut_tokens
        self.is_blameless = is_blameless

    def stands_for_cut(self, max_tokens: int) -> bool:
        """Whether the model ran to that limit, and this came in place of its output."""
        return self.fault is Fault.REJECTED and asks_for_more(self.own_wording, max_tokens)

    def failure(self, model: Model, max_tokens: int, *, is_steps_limit: bool = False) -> Failure:
        """What the router is told of a request for `max_tokens` that ended in this error."""
        message = str(self)
        if self.wording:
            message += f": {redacted(self.wording, model, MAX_MESSAGE_CHARS - len(message) - 2)}"
        message, said = brief(message), self.own_wording
        if self.fault is Fault.BROKEN and is_full_cache(said):
            return Failure(Fault.CONTEXT, message, self.status, cache_was_full=True)
        if self.stands_for_cut(max_tokens):
            if is_steps_limit:
                # As for an output that was all reasoning. A rejection would be tried with less.
                message = brief(f"the step's `max_tokens` left no answer: {message}")
                return Failure(Fault.UNUSABLE, message, self.status, is_blameless=True)
            return Failure(Fault.CONTEXT, message, self.status, cut_tokens=max_tokens)
        may_be_overflow = self.fault is Fault.REJECTED or (
            self.fault is Fault.BROKEN and says_too_long(said)
        )
        if may_be_overflow and (limits := read_overflow(said, self.status, max_tokens)):
            return Failure(Fault.CONTEXT, message, self.status, None, *limits)
        return Failure(
            self.fault,
            message,
            self.status,
            self.retry_after_s,
            prompt_tokens=self.prompt_tokens,
            cut_tokens=self.cut_tokens,
            cut_text=self.cut_text,
            is_blameless=self.is_blameless,
            misses_demand=isinstance(self, DemandError),
            is_in_stream=isinstance(self, StreamError),
        )


class StreamError(AttemptError):
    """The server answered 200, and then sent an error."""


class DemandError(AttemptError):
    """The output is not in its step's format, or does not use the step's tools as asked."""

    def __init__(self, message: str, *, is_blameless: bool = False) -> None:
        super().__init__(Fault.UNUSABLE, message, is_blameless=is_blameless)


def status_error(status: int, body: bytes, retry_after: str = "") -> AttemptError:
    fault = _fault_of(status)
    if status in (401, 403):
        # The body is left out because servers quote part of the key in it.
        return AttemptError(fault, f"HTTP {status}: the server refused the api_key", status=status)
    if 300 <= status < 400:
        return AttemptError(fault, f"HTTP {status}: redirects are not followed", status=status)
    wording, wait_s = _wording(_parsed(body.decode(errors="replace"))), _wait_s(retry_after)
    fault = _fault_of(status, wording)
    return AttemptError(fault, f"HTTP {status}", wording, status=status, retry_after_s=wait_s)


def stream_error(error: object, *, after_tokens: bool) -> AttemptError:
    """Servers answer 200 before they have looked at a request, and refuse it in the stream."""
    error = _parsed(error)
    wording = _wording(error)
    status = _code(error) or _TGI_STATUSES.get(wording.partition(":")[0])
    # Once tokens have come the request was accepted, whatever the code says.
    fault = Fault.BROKEN if after_tokens or status is None else _fault_of(status, wording)
    return StreamError(fault, "error in the stream", wording, status=status)


def _fault_of(status: int, wording: str = "") -> Fault:
    if status == 500 and _UNREADABLE_REQUEST.match(wording):
        return Fault.REJECTED
    if status in (429, 503, 529):
        return Fault.OVERLOADED
    if 300 <= status < 400 or 401 <= status <= 405:
        return Fault.DENIED
    return Fault.REJECTED if 400 <= status < 500 and status != 408 else Fault.BROKEN


def _wait_s(retry_after: str) -> float | None:
    """`Retry-After` holds seconds or a date."""
    if re.fullmatch(r"[0-9]{1,9}(\.[0-9]+)?", retry_after):
        return float(retry_after)
    try:
        date = parsedate_tz(retry_after)
        return max(mktime_tz(date) - time.time(), 0.0) if date else None
    except (ValueError, OverflowError):
        return None


def _parsed(error: object) -> object:
    """The error itself, out of whichever envelope it came in."""
    if isinstance(error, str):
        try:
            error = json.loads(error)
        except (ValueError, RecursionError):
            return error
    if isinstance(error, dict) and isinstance(error.get("error"), dict | str):
        return error["error"]
    return error


def _code(error: object) -> int | None:
    code = error.get("code") if isinstance(error, dict) else None
    is_status = isinstance(code, int | str) and re.fullmatch(r"[45][0-9][0-9]", str(code))
    return int(str(code)) if is_status else None


def _wording(error: object) -> str:
    """The server's own sentence, with the labels and counts that came beside it."""
    if not isinstance(error, dict):
        return _as_text(error)
    sentence = _as_text(error.get("message") or error.get("detail") or error)
    labels = [error[name] for name in ("type", "code") if isinstance(error.get(name), str)]
    counts = ("n_prompt_tokens", "n_ctx")
    labels += [f"{name} {error[name]}" for name in counts if isinstance(error.get(name), int)]
    return f"{sentence} ({', '.join(labels)})" if labels else sentence


def _as_text(value: object) -> str:
    return value if isinstance(value, str) else _SHALLOW.repr(value)
