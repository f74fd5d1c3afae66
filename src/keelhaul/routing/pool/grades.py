"""Reads a judge's replies, and tests whether they mean anything.

Now and then the judge is also shown a decoy, which is sure to be wrong. One that likes decoys as
well as real outputs is of no use.
"""

import re

from keelhaul.routing.interface import Completion
from keelhaul.routing.statistics.probability import bounded

# The log-odds that a judge is useful move by these, when it prefers the output and the decoy. They
# suppose that a useful one prefers the output 72% of the time.
PREFERS_OUTPUT, PREFERS_DECOY = 0.36, -0.58
# Beyond these it is seldom tested.
IN_DOUBT = -4.0, 6.5
# They stop here, so that a change is noticed.
MOST_SURE = 8.0
DISTRUSTED = -2.5
# A tenant's text can fool a judge, so what others have found counts for at most this.
MOST_HEARSAY = 3.0
MAX_TENANTS = 1000
RATE = 0.08
LEAST_ANSWERED = 0.01
MOST_SLOWNESS = 10.0

_VERDICT = re.compile(r"\W*(?:(yes)|no)\b", re.IGNORECASE)
_LAST_DIGIT = re.compile(r"[0-9](?=[^0-9]*$)")
_ANSWER_CHARS = 40


def grade_in(reply: Completion) -> float | None:
    """Over a half for yes and under for no, by the word's probability if the server gave that."""
    if (verdict := _VERDICT.match(reply.text)) is None:
        return None
    sureness = 1.0 if reply.quality_score is None else reply.quality_score
    return round(0.5 + (sureness if verdict[1] else -sureness) / 2, 5)


def decoy_for(output: Completion, job_input: str) -> Completion:
    """The output with another number at its end, or else as much of the job's own input."""
    start, end = output.text[:-_ANSWER_CHARS], output.text[-_ANSWER_CHARS:]
    end, has_number = _LAST_DIGIT.subn(lambda digit: str((int(digit[0]) + 3) % 10), end)
    text = start + end if has_number else job_input[: max(len(output.text), _ANSWER_CHARS)]
    return Completion(text, "stop", output.output_tokens)


class Reputation:
    """What one judge's replies have shown of it."""

    def __init__(self) -> None:
        # The share of its requests that gave a grade, and their time over that of a prefill.
        self.answered = self.slowness = 1.0
        self._overall = 0.0
        self._by_tenant: dict[str, float] = {}

    def is_trusted(self, tenant: str | None = None) -> bool:
        return self.answered > 0.5 and self._log_odds(tenant) > DISTRUSTED

    def is_in_doubt(self, tenant: str) -> bool:
        return self.answered > 0.5 and IN_DOUBT[0] < self._log_odds(tenant) < IN_DOUBT[1]

    def note_request(self, *, gave_grade: bool) -> None:
        self.answered += RATE * (max(gave_grade, LEAST_ANSWERED) - self.answered)

    def note_time(self, over_predicted: float) -> None:
        self.slowness += RATE * (min(over_predicted * self.slowness, MOST_SLOWNESS) - self.slowness)

    def note_test(self, tenant: str, of_output: float, of_decoy: float) -> None:
        """Some judges say yes to everything, so a tie counts a little against it."""
        change = PREFERS_OUTPUT if of_output > of_decoy else PREFERS_DECOY
        change /= 20 if of_output == of_decoy else 1
        self._overall = bounded(self._overall + change, MOST_SURE)
        self._by_tenant[tenant] = bounded(self._by_tenant.pop(tenant, 0.0) + change, MOST_SURE)
        if len(self._by_tenant) > MAX_TENANTS:
            del self._by_tenant[next(iter(self._by_tenant))]

    def _log_odds(self, tenant: str | None) -> float:
        if tenant is None:
            return self._overall
        return self._by_tenant.get(tenant, 0.0) + bounded(self._overall / 2, MOST_HEARSAY)
