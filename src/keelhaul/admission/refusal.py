"""Why a new job was not taken on."""

from dataclasses import dataclass

FULL_OF_JOBS = "The scheduler has all the jobs it can run."
BACKED_UP = "Jobs are arriving faster than the scheduler can take them in."


@dataclass(slots=True)
class Refusal:
    cause: str
    retry_after_s: float
    over_share: bool = False
    # No wait can help.
    is_final: bool = False
