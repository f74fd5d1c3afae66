"""Whether a request that has a stored job's idempotency key is a repeat of it."""

import hashlib
from typing import Any

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.request import JobRequest

# The JSON is compared, because to Python's == the values true and 1 are the same.
_to_sorted_json = msgspec.json.Encoder(order="sorted").encode
_DIGEST_BYTES = 16
# These say how a job is asked for and watched, and not what it is.
_WAYS_TO_WATCH = ("stream", "stream_options", "live")
_INCIDENTAL = ("body_digest", "overrides_digest", "traceparent", "live", "trial", "model_lists")
_FROM_A_WORKFLOW = ("steps", "deadline_s", "timeout_s", "prefer", "output_from")


def digest_body(protocol: str, body: dict[str, Any]) -> bytes:
    """Stored jobs hold it, so it must never change."""
    given = {k: v for k, v in body.items() if v is not None and k not in _WAYS_TO_WATCH}
    return hashlib.sha256(_to_sorted_json([protocol, given])).digest()[:_DIGEST_BYTES]


def digest_bytes(protocol: str, body: bytes) -> bytes:
    """For a proxy, which repeats the very bytes. It takes a third of the time."""
    hasher = hashlib.sha256(protocol.encode())
    hasher.update(body)
    return hasher.digest()[:_DIGEST_BYTES]


def digest_overrides(overrides: dict[str, Any]) -> bytes:
    """As releases up to 0.5.0 stored it."""
    return hashlib.blake2b(_to_sorted_json(overrides), digest_size=_DIGEST_BYTES).digest()


def is_repeat(request: JobRequest, stored: JobRequest) -> bool:
    """It is if the client sent the same body, or one that makes the same job."""
    if request.body_digest is not None and request.body_digest == stored.body_digest:
        return True
    request, stored = request.without_headers(), stored.without_headers()
    if stored.messages is None and request.format_1_digest is not None:
        request = _as_in_format_1(request)
    ignored: tuple[str, ...] = (
        *_INCIDENTAL,
        "attended",
        "is_sampled",
        "shows_reasoning",
        "options_digest",
        "response",
        "format_1_digest",
        "settings_version",
        # Releases up to 0.7.0 took no note of `store`.
        "is_unstored",
    )
    if request.overrides_digest is not None and request.overrides_digest == stored.overrides_digest:
        # Any difference in these comes from an edit of the workflow.
        ignored += _FROM_A_WORKFLOW
    request = replace(request, **{name: getattr(stored, name) for name in ignored})
    return _to_sorted_json(stored) == _to_sorted_json(request)


def _as_in_format_1(chat: JobRequest) -> JobRequest:
    """Disk format 1 holds a chat's messages as one text, and lacks some of its fields."""
    messages = chat.messages or ()
    text = "\n\n".join(f"{message.role}: {message.identity}" for message in messages)
    return replace(
        chat,
        input=messages[0].identity if len(messages) == 1 else text,
        messages=None,
        prefer="balanced",
        prompt_cache_key=None,
        overrides_digest=chat.format_1_digest,
    )
