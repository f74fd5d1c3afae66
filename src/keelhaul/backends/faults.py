"""Tell what kind of failure a server's reply is, and say it briefly."""

import json
import re
import reprlib

from keelhaul.routing.interface import Fault

MAX_MESSAGE_CHARS = 240

_BUSY = (429, 503)
_SHALLOW = reprlib.Repr()
_SHALLOW.maxstring = MAX_MESSAGE_CHARS

# Each server words it differently, and llama.cpp sometimes sends it with a 500.
_CONTEXT_OVERFLOW = re.compile(
    r"context[ _-](length|size|window|limit)|max_model_len|maximum (model|prompt) length"
    r"|maximum allowed (input )?length|(prompt|input) is too long"
    r"|max_(completion_)?tokens'? is too large|`max_new_tokens` must be <=|`inputs` must have less",
    re.IGNORECASE,
)
# SGLang and TGI answer 200 before they have looked at a request, and then refuse it in the stream.
# A code of 400 there proves nothing: vLLM has given it to failures of its engine.
_REFUSALS = {"Model is overloaded": Fault.OVERLOADED, "Input validation error": Fault.REJECTED}


class AttemptError(Exception):
    def __init__(self, fault: Fault, message: str) -> None:
        super().__init__(message)
        self.fault = fault


def status_error(status: int, body: bytes) -> AttemptError:
    if status in (401, 403):
        # The body is left out because servers quote part of the key in it.
        return AttemptError(Fault.DENIED, f"HTTP {status}: the server refused the api_key")
    if 300 <= status < 400:
        return AttemptError(Fault.DENIED, f"HTTP {status}: redirects are not followed")
    wording = _wording(body.decode(errors="replace"))
    if status == 404:
        fault = Fault.DENIED
    elif status in _BUSY:
        fault = Fault.OVERLOADED
    elif _CONTEXT_OVERFLOW.search(wording):
        fault = Fault.CONTEXT
    elif 400 <= status < 500 and status != 408:
        fault = Fault.REJECTED
    else:
        fault = Fault.BROKEN
    return AttemptError(fault, f"HTTP {status}: {wording}" if wording else f"HTTP {status}")


def stream_error(error: object, *, after_tokens: bool) -> AttemptError:
    wording = _wording(error)
    if _CONTEXT_OVERFLOW.search(wording):
        fault = Fault.CONTEXT
    elif after_tokens:
        fault = Fault.BROKEN
    elif isinstance(error, dict) and error.get("code") in _BUSY:
        fault = Fault.OVERLOADED
    else:
        fault = _REFUSALS.get(wording.partition(":")[0], Fault.BROKEN)
    return AttemptError(fault, f"error in the stream: {wording}")


def brief(message: str, api_key: str | None) -> str:
    """One short line that is safe to store and show."""
    if api_key:
        message = message.replace(api_key, "[api_key]")
    line = " ".join(message.split()).encode(errors="replace").decode()
    return line if len(line) <= MAX_MESSAGE_CHARS else line[: MAX_MESSAGE_CHARS - 3] + "..."


def _wording(error: object) -> str:
    """The server's own sentence, out of whichever envelope it came in."""
    if isinstance(error, str):
        try:
            error = json.loads(error)
        except (ValueError, RecursionError):
            return str(error)
    if isinstance(error, dict) and isinstance(error.get("error"), dict | str):
        error = error["error"]
    if not isinstance(error, dict):
        return _as_text(error)
    sentence = _as_text(error.get("message") or error.get("detail") or error)
    labels = [error[name] for name in ("type", "code") if isinstance(error.get(name), str)]
    return f"{sentence} ({', '.join(labels)})" if labels else sentence


def _as_text(value: object) -> str:
    return value if isinstance(value, str) else _SHALLOW.repr(value)
