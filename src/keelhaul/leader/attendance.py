"""Finds the chats that nobody waits for any more.

A chat with no idempotency key is of use only to the request that started it, or to a proxy's repeat
of that request. Such a request is the job's attendant, and its process renews a lease on the job.
The leader cancels the job once every lease has lapsed.

A process that dies closes its links, but one that is paused or cut off only falls silent, and may
yet return. So if any process fell silent meanwhile, the job is only suspended at first.

Leases are not replicated, and their times are on the pause-aware clock.
"""

from keelhaul.leader.job import LiveJob

# Several renewals fit in a lease, and an election and a lease together take under 10 s.
LEASE_S, RENEW_S = 7.0, 1.0
# After a planned hand-over, attendants know the new leader at once. A whole lease would keep a dead
# node's chats for too long if that node restarts and is given the lead back.
HANDED_OVER_LEASE_S = 4.0
SUSPENDED_S = 60.0
# The number of the request that started the job. Any later one draws a positive number.
FIRST_ATTENDANT = 0
# Stands for the attendants that a leader has yet to hear from.
_UNKNOWN = -1


class Attendance:
    def __init__(self) -> None:
        # When each attendant's lease lapses.
        self._leases: dict[LiveJob, dict[int, float]] = {}
        # The jobs whose attendant was last heard to be leaving.
        self._left: set[LiveJob] = set()

    def __contains__(self, job: LiveJob) -> bool:
        return job in self._leases

    def add(self, now: float, job: LiveJob) -> None:
        self._leases[job] = {FIRST_ATTENDANT: now + LEASE_S}

    def inherit(self, now: float, job: LiveJob, *, is_handed_over: bool) -> None:
        self._leases[job] = {_UNKNOWN: now + (HANDED_OVER_LEASE_S if is_handed_over else LEASE_S)}

    def renew(self, now: float, job: LiveJob, attendant: int, for_s: float) -> None:
        """This replaces the attendant's lease, so it can also shorten it."""
        if (leases := self._leases.get(job)) is not None:
            leases = {other: until for other, until in leases.items() if until > now}
            self._leases[job] = leases | {attendant: now + for_s}
            (self._left.add if for_s < LEASE_S else self._left.discard)(job)

    def remove(self, job: LiveJob) -> None:
        self._leases.pop(job, None)
        self._left.discard(job)

    def may_return(self, now: float, job: LiveJob, silence_at: float) -> bool:
        """For a job whose leases have lapsed. `silence_at` is when any process was last silent."""
        lapsed_at = max(self._leases[job].values())
        is_in_doubt = silence_at > lapsed_at - LEASE_S and job not in self._left
        return is_in_doubt and now < lapsed_at + SUSPENDED_S

    def lapsed(self, now: float) -> list[LiveJob]:
        """A job that waits for its client needs no attendant until a lease after it goes on."""
        found = []
        for job, leases in self._leases.items():
            if job.is_waiting:
                leases[_UNKNOWN] = now + LEASE_S
            elif now > max(leases.values()):
                found.append(job)
        return found
