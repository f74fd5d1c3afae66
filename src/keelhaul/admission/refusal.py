"""Why a new job was not taken on."""

from dataclasses import dataclass


@dataclass(slots=True)
class Refusal:
    cause: str
    retry_after_s: float
    over_share: bool = False
    # No wait can help.
    is_final: bool = False
