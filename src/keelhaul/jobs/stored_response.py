"""What a job keeps of the request to the Responses API that made it, to be shown and continued."""

from typing import Any

import msgspec


class StoredResponse(msgspec.Struct, frozen=True, omit_defaults=True):
    # As the caller named it.
    model: str
    # Whether the job's first message holds the `instructions`, which a later response leaves out.
    has_instructions: bool = False
    # Whether the job goes on when no request waits for it.
    is_background: bool = False
    text_format: dict[str, Any] | None = None
    # By the name under which a model sees a tool: its namespace and its own name.
    namespaced: dict[str, tuple[str, str]] = {}
    shows_reasoning: bool = False
