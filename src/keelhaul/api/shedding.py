"""Refuses a flood of new jobs before their bodies are decoded.

Decoding and checking a request costs several times what reading it does. So once a tenant's jobs
are refused for want of the scheduler's own CPU, most of its further ones get the same refusal as
soon as they have arrived. That cause holds for any model and any job, which others do not.
Requests that may be part of work under way, or belong to another tenant, are decoded as usual.
See journal/refusing-before-decoding.md.
"""

import time
from collections.abc import Hashable, Mapping

from keelhaul.admission.door import Door
from keelhaul.admission.refusal import BACKED_UP, FULL_OF_JOBS
from keelhaul.api import limits
from keelhaul.api.call_ids import may_name_a_job
from keelhaul.api.session_headers import SESSION
from keelhaul.eventloop.cpu_queue import FLOODED
from keelhaul.jobs.problem import Problem, busy

_SHORT_OF_CPU = frozenset({BACKED_UP, FULL_OF_JOBS, FLOODED})


def may_shed(headers: Mapping[str, str]) -> bool:
    """A session may have begun, and a proxy's repeat may have a job that only its body leads to."""
    return SESSION not in headers and "Keelhaul-In-Doubt" not in headers


def likely_sender_of(tenant: str | None, body: bytes) -> Hashable:
    # A slow link to the leader holds up only large jobs.
    return tenant, len(body) > limits.PIECE_BYTES


def sender_of(tenant: str | None, body: bytes) -> Hashable:
    """What a request's chance of being refused goes by, or None if it must be decoded."""
    # Only an operator's request can name its tenant.
    if (tenant is None and body.rfind(b'"tenant"') >= 0) or may_name_a_job(body):
        return None
    return likely_sender_of(tenant, body)


class Shedding:
    def __init__(self) -> None:
        self._door = Door(is_sparing=True)
        self.has_refused = self._door.has_refused

    def refusal(self, sender: Hashable) -> Problem | None:
        if sender is None or (refusal := self._door.refusal(time.monotonic(), sender)) is None:
            return None
        return busy(refusal.cause, refusal.retry_after_s, over_share=refusal.over_share)

    def note(self, sender: Hashable, problem: Problem | None) -> None:
        """Takes note of how a request that was let through has fared."""
        if sender is None:
            return
        if problem is None or problem.code != "busy" or problem.detail not in _SHORT_OF_CPU:
            self._door.admitted(sender)
            return
        self._door.refused(time.monotonic(), sender, problem)
