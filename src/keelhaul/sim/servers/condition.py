"""What can be wrong with a simulated server. The defaults are a healthy one."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

# These affect the whole server, and the streams that it is running.
Outage = Literal[
    "dead",  # Connections are reset and the port is closed.
    "frozen",  # Accepts connections and answers nothing, like a paused process.
    "stuck",  # Answers probes and sends comment pings, but generates nothing.
    "loading",  # 503 on every route.
]

# These affect a share of new requests.
Misbehaviour = Literal[
    "http_429",
    "http_500",
    "http_503",
    "reset",  # The connection is reset in mid-stream.
    "reset_on_reuse",  # A second request on a connection meets a reset: the keep-alive race.
    "error_event",  # 200, half the text, `data: {"error": ...}`, then `[DONE]`.
    "error_field",  # The same in an `error:` field, which event parsers skip.
    "no_finish_reason",  # Half the text and a clean end.
    "abort",  # Half the text and `finish_reason` "abort".
    "repetition",  # Half the text and `finish_reason` "repetition".
    "garbage",  # One event in mid-stream is not JSON, and the rest is normal.
    "endless",  # Ignores `max_tokens` and repeats itself.
    "ignores_cancel",  # Keeps its slot and generates on after the connection closes.
    "no_usage",
    "no_score",
    "lying_score",  # Always 1.
    "reasoning",  # Thinks first, in the field of that name.
    "reasoning_content",
    "think_tags",  # Thinks first, inside `content`.
    "reasoning_only",  # Thinking uses the whole budget, and `content` stays empty.
    "overflow_500",  # A prompt that is too long gets llama.cpp's error with status 500.
]


class Condition(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    fault: Outage | Misbehaviour | None = None
    # The share of requests that a misbehaviour affects.
    share: Annotated[float, Meta(ge=0, le=1)] = 1.0
    # A factor on the token rate and the speed of prefill.
    speed: Annotated[float, Meta(gt=0, le=1000)] = 1.0
    # The model's loss of skill. At 1 the largest model is about as good as the smallest.
    worsen: Annotated[float, Meta(ge=0, le=100)] = 0.0
    probe_delay_s: Annotated[float, Meta(ge=0, le=3600)] = 0.0
    # Demanded for chat requests only, so a wrong key passes the probes.
    api_key: str | None = None
