"""How far a shard's ended jobs may expire.

Retention counts from a job's end, which is the commit of its last record. But the record is stamped
when it is proposed, and an outage can come in between. So each `Expired` record also says what was
committed by then, and holds back the jobs whose commit may have come late.

Nobody can read a job during an outage either. So afterwards nothing expires for as long as the
outage lasted, though for no longer than the retention.
"""

import math

from keelhaul.jobs.records import Expired

# A commit that takes no longer than this is never late.
PROMPT_S = 1.0


def expiry_period_s(retention_s: float) -> float:
    return min(retention_s / 20, 30.0)


def next_expiry(
    last: Expired, clock_s: float, settled_s: float, retention_s: float, missed_s: float = 0.0
) -> Expired:
    """The next `Expired` record. Every entry stamped before `settled_s` must be committed.

    `missed_s` is what remains to be waited out of an outage that the clock has not counted.
    """
    # Every job is kept this much longer, so that only commits which were unusually late need an
    # entry in `holds`.
    slack_s = 2 * expiry_period_s(retention_s) + PROMPT_S
    holds = [hold for hold in last.holds if clock_s - hold[1] < retention_s]
    outage_s = clock_s - last.settled_s
    # A hold lasts for `retention_s` from its second time.
    held_from_s = last.settled_s - retention_s - slack_s
    counted_from_s = clock_s - max(retention_s - outage_s - missed_s, 0.0)
    if outage_s > slack_s:
        holds += [(last.settled_s, clock_s), (held_from_s, counted_from_s)]
    elif missed_s > PROMPT_S and not any(
        first <= held_from_s and second >= counted_from_s - slack_s for first, second in holds
    ):
        holds.append((held_from_s, counted_from_s))
    kept_from_s = min(clock_s - retention_s - slack_s, settled_s, *(hold[0] for hold in holds))
    return Expired(math.nextafter(kept_from_s, -math.inf), settled_s, tuple(holds))
