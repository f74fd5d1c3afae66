"""Finding the job that crashes servers, among all those that were running when one crashed.

Every step on a server that dies becomes a suspect. Suspects are retried on different servers, and a
crash counts against a step only if no other suspect was beside it.
"""

from collections.abc import Sequence

import msgspec

MAX_CRASHES = 4
# From this many crashes on, a step waits rather than share a server with another suspect. That
# leaves two crashes in which it is surely alone.
ISOLATING_CRASHES = 2
# A server that goes down within this time of losing a request, with no output in between, is taken
# to have crashed then. Probes prove nothing meanwhile. A front end that reports an error may
# outlive its engine, as vLLM's does by up to 5 s, and one whose engine hangs lasts until a restart.
CRASH_WINDOW_S, SILENCE_WINDOW_S = 7.0, 600.0
# A 503 is nearly always a full server's. A proxy whose server has died says it to probes too.
REFUSAL_WINDOW_S = 0.5
# Older vLLM gives every error in a stream the code 400, even the death of its engine.
REJECTION_WINDOW_S = 6.0
# The time that a probe needs to show whether the server that broke a request off has crashed.
VERDICT_S = 0.5
# Suspects take turns, so a step is one only for this long, or for this many times its age at the
# crash. Each further crash doubles that.
SUSPECTED_S, SUSPECTED_AGES = 30.0, 4.0
# Each record repeats the earlier crashes, and a long step may meet any number.
MOST_RECORDED_CRASHES = 16
_CHARS_SPREAD = 1.2


class Loss(msgspec.Struct, gc=False):
    """A request that a server broke off or stopped answering."""

    at: float
    # How far it had got.
    age_s: float
    streamed_chars: int
    # Set if the server crashed and no other suspect was there.
    alone: bool = False
    window_s: float = CRASH_WINDOW_S
    # Whether the server sent output after this request came, or just before, having outlasted
    # those of the step's earlier losses. Otherwise the step may only have met an outage first.
    was_working: bool = False
    # Whether it has failed another job since, which makes the loss last as long as a silence.
    is_confirmed: bool = False

    def stands(self, now: float) -> bool:
        return now - self.at < (SILENCE_WINDOW_S if self.is_confirmed else self.window_s)

    def explains(self, down_at: float) -> bool:
        """Whether a server that is found down then is taken to have crashed under this request."""
        return self.stands(down_at) if self.was_working else down_at - self.at < self.window_s

    @property
    def is_lasting(self) -> bool:
        """Whether it is of a kind that no probe is likely to settle."""
        return self.is_confirmed or self.window_s == SILENCE_WINDOW_S


def is_poison(crashes: Sequence[Loss]) -> bool:
    """Whether a step that met these crashes has caused them.

    A request that crashes servers does so at about the same point each time, whereas a long one
    meets unrelated crashes at any point.
    """
    if len(crashes) < MAX_CRASHES:
        return False
    if not all(crash.alone for crash in crashes[ISOLATING_CRASHES - MAX_CRASHES :]):
        return False
    latest = crashes[1 - MAX_CRASHES :]
    chars = [crash.streamed_chars for crash in latest]
    return have_like_ages(latest) or max(chars) <= _CHARS_SPREAD * min(chars)


def have_like_ages(losses: Sequence[Loss]) -> bool:
    ages = [loss.age_s for loss in losses]
    return max(ages) <= _latest_age_s(min(ages))


def is_past(crashes: Sequence[Loss], age_s: float, streamed_chars: int) -> bool:
    """Whether a request has got further than its step's latest crashes would allow it."""
    if not (latest := crashes[-ISOLATING_CRASHES:]):
        return False
    oldest_s = max(crash.age_s for crash in latest)
    has_more_text = streamed_chars > _CHARS_SPREAD * max(crash.streamed_chars for crash in latest)
    return age_s > (oldest_s if has_more_text else _latest_age_s(oldest_s))


def suspected_s(crashes: Sequence[Loss]) -> float:
    doublings = min(max(len(crashes) - ISOLATING_CRASHES, 0), 10)
    return max(SUSPECTED_S, SUSPECTED_AGES * crashes[-1].age_s) * 2.0**doublings


def _latest_age_s(age_s: float) -> float:
    return 1.5 * age_s + 2.0
