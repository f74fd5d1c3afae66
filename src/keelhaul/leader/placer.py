"""Which executor gets a job. Each leader has a placer for the jobs of its partition.

A conversation's turns go to its home (`homes.py`). Leaders do not talk to each other, and avoid a
full executor because it reports the jobs of all partitions.

Other jobs, and prompts that are unlikely to come again, go to a few holders that are near the
partition. Were they spread over hundreds, each message between an executor and a leader would carry
a single output.
"""

import math
import statistics
from collections.abc import Container, Iterable

from keelhaul.leader.attached import Attached
from keelhaul.leader.homes import Homes, Repeats, is_worth_the_wait
from keelhaul.leader.job import LiveJob
from keelhaul.leader.protocol import Profile
from keelhaul.telemetry.counters import Counters, add

# An executor with this many times its due of the jobs, and a queue, gives the excess back.
_OVERLOADED = 1.15
_MOST_SHED = 500
# Each holder is near about this many partitions, and each partition near at least so many holders.
_NEAR_PARTITIONS, _LEAST_NEAR = 2, 4
# With fewer than this many jobs and holders together, slots say little about where a job should go.
_FEW_JOBS = 12
# The usual cost of rereading is a mean over about this many jobs.
_RECENT_JOBS = 50
# The bounds on how far an executor's load changes its part of the new jobs.
_LEAST_PULL, _MOST_PULL = 0.25, 2.0


class Placer:
    def __init__(self, partition: int, partitions: int, counters: Counters) -> None:
        self._counts = counters.turns_placed
        self._partition, self.partitions = partition, partitions
        # The executors that take jobs.
        self.holders: dict[int, Attached] = {}
        # By connection. Empty if all are near.
        self._near: dict[int, Attached] = {}
        self._homes = Homes()
        self._repeats = Repeats()
        # The mean of the latest jobs' `rereading_s`.
        self.rereading_s = 0.0
        # The median of the holders' load signals. A few slow ones just get fewer of the jobs.
        self.late_s = self.backlog_s = 0.0
        # The holders' totals at the last weighing. The jobs include those placed since.
        self._jobs = self._slots = self._strained = self._most_text_bytes = 0

    @property
    def most_text_bytes(self) -> int:
        """This partition's even part of the unpacked text that the holders have memory for."""
        return self._most_text_bytes // self.partitions

    def next_in_turn(self, job: LiveJob) -> Attached | None:
        """Who should be offered a new job, or one that its `executor` has not answered about.

        Each gets jobs in proportion to its slots, somewhat corrected for its load. The emptiest
        does not simply get all, since another's load may be patient jobs that give way to new ones.
        """
        self.rereading_s += (job.rereading_s - self.rereading_s) / _RECENT_JOBS
        if self._near and job.affinity and self._is_one_off(job):
            job.affinity = 0
            add(self._counts, "one_off")
        chosen = None
        if len(self.holders) > 1 and job.affinity:
            chosen = self.home(job)
        elif len(self.holders) > 1 and job.watcher is not None:
            chosen = self._beside(job.watcher)
        if chosen is None and self._jobs < _FEW_JOBS and len(self.holders) > 1:
            chosen = self._while_idle()
        elif chosen is None and self._near:
            chosen = self._near_or_emptiest()
        if chosen := chosen or _next_in_turn(self.holders.values()):
            chosen.turn += chosen.stride
        return chosen

    def home(self, job: LiveJob) -> Attached | None:
        """The first that suits it, of its home and those that stand in for that."""
        for place, home in enumerate(self._homes.of(job.affinity)):
            obstacle = self._obstacle(home, job)
            if not place:
                add(self._counts, obstacle or "home")
            if not obstacle:
                return home
        return None

    def overloaded(self) -> Attached | None:
        """A holder that has been refusing jobs, whose verdict is worth waiting for."""
        full = (each for each in self.holders.values() if not each.status.has_room)
        return next((each for each in full if each.has_memory), None)

    def emptiest(self) -> Attached | None:
        return min((e for e in self.holders.values() if e.is_available), key=_load, default=None)

    def next_to_ask(self, asked: Container[int]) -> Attached | None:
        """Any other holder may have the only server that will do, even a slow one."""
        others = (e for e in self.holders.values() if e.share_id not in asked and e.has_memory)
        return min(others, key=lambda each: (each.is_suspect, _load(each)), default=None)

    def restarted(self, since: float) -> Attached | None:
        """The emptiest that has started since then, which a rolling restart is done with."""
        young = (each for each in self.holders.values() if each.started_at > since)
        chosen = min(young, key=_load, default=None)
        return chosen and self.if_not_full(chosen.connection)

    def if_not_full(self, connection: int | None) -> Attached | None:
        executor = None if connection is None else self.holders.get(connection)
        if executor is None or not executor.is_available:
            return None
        return executor if executor.known_jobs < executor.load.working_slots else None

    def note_placed(self, executor: Attached, job: LiveJob) -> None:
        """Whatever makes this leader choose an executor makes the other leaders choose it too."""
        is_own_choice = not job.affinity and executor.connection in self._near
        leaders = _NEAR_PARTITIONS if is_own_choice else self.partitions
        executor.unreported_bytes += leaders * job.held_bytes
        if not job.record.is_background:
            executor.unreported_jobs += leaders - 1
            self._jobs += self.partitions

    def review_holders(self) -> None:
        """Call when the holders, their slots or the number of partitions have changed."""
        self._homes, self._near = Homes(self.holders.values()), self._find_near()
        self.weigh_loads()

    def weigh_loads(self) -> None:
        """Call a few times a second."""
        holders = self.holders.values()
        self._jobs = sum([executor.likely_jobs + 1 for executor in holders])
        self._slots = sum([executor.load.working_slots for executor in holders])
        self._strained = sum([executor.status.strained for executor in holders])
        self._most_text_bytes = sum([executor.load.most_text_bytes for executor in holders])
        mean = self._jobs / max(self._slots, 1)
        lateness = [executor.status.late_s for executor in holders] or [0.0]
        self.late_s, least_late_s = statistics.median(lateness), min(lateness)
        self.backlog_s = statistics.median([each.status.backlog_s for each in holders] or [0.0])
        usual = self._near.values() or holders
        first = min((e.turn for e in usual if e.is_available), default=0.0)
        for executor in holders:
            pull = min(max((mean / _load(executor)) ** 2, _LEAST_PULL), _MOST_PULL)
            if (status := executor.status).strained:
                # Even when all executors are short of CPU, the one whose timers run latest must be
                # relieved.
                pull *= min(max(least_late_s / (status.late_s + 1e-9), _LEAST_PULL), 1.0)
            executor.stride = 1 / (pull * max(executor.load.working_slots, 0.01))
            # One that was passed over, or is new, must not get a run of jobs to make up for it.
            executor.turn = min(max(executor.turn - first, 0.0), executor.stride)

    def excesses(self) -> dict[int, int]:
        """By connection: how many jobs a holder should give back, of whichever partitions."""
        if len(self.holders) < 2 or not self._slots:
            return {}
        mean = sum([each.known_jobs + 1 for each in self.holders.values()]) / self._slots
        excesses = {}
        for connection, executor in self.holders.items():
            jobs, slots = executor.known_jobs, executor.load.working_slots
            if jobs > _OVERLOADED * max(mean, 1) * slots + 1:
                excesses[connection] = min(math.floor(jobs - mean * slots), _MOST_SHED)
        return excesses

    def _is_one_off(self, job: LiveJob) -> bool:
        if job.last_executor is not None:
            return False
        is_one_off = self._repeats.is_one_off(job.record.tenant, job.affinity, self.partitions)
        return is_one_off and not job.rereading_s

    def _while_idle(self) -> Attached | None:
        """The emptiest, but the oldest is a job ahead. So lone jobs all teach the same router."""
        ready = [e for e in self.holders.values() if e.is_available and not e.status.strained]
        ready = [e for e in ready if e.likely_jobs < e.load.working_slots]
        ready.sort(key=lambda executor: (executor.load.stint, executor.name))
        # Of two holders, the one that was ahead would have most of the steps.
        ahead = ready[0] if len(ready) > 2 else None
        return min(ready, key=lambda each: each.likely_jobs - (each is ahead), default=None)

    def _near_or_emptiest(self) -> Attached | None:
        if (near := _next_in_turn(self._near.values())) is not None:
            is_holder = self.holders.get(near.connection) is near
            if is_holder and self._is_within_due(near) and not self._should_be_spared(near):
                return near
            near.turn += near.stride
        sound = (e for e in self.holders.values() if e.is_available and not e.status.strained)
        return min(sound, key=_load, default=None)

    def _find_near(self) -> dict[int, Attached]:
        """The partition's stretch of a ring of the holders, on which all leaders agree."""
        total = len(self.holders)
        count = max(math.ceil(_NEAR_PARTITIONS * total / self.partitions), _LEAST_NEAR)
        if 2 * count > total:
            return {}
        ring = sorted(self.holders.values(), key=lambda executor: executor.name)
        first = self._partition * total // self.partitions
        return {each.connection: each for each in (ring * 2)[first : first + count]}

    def _obstacle(self, home: Attached, job: LiveJob) -> str:
        """Why the job should not go there, if so."""
        is_shared = job.affinity in home.affinities
        # A prompt that many jobs share is soon cached wherever they go.
        stays = not is_shared and is_worth_the_wait(home.status.late_s, job.rereading_s)
        if self.holders.get(home.connection) is not home or home.connection == job.last_executor:
            return "left"
        if not home.has_memory:
            return "memory"
        if not stays and (home.is_suspect or self._should_be_spared(home)):
            return "slow"
        # A lost cache costs more than an uneven load, so a conversation stays while its home has a
        # free slot. Only jobs that share one prompt and run at once are held to a fair share.
        has_slot = home.known_jobs < home.load.working_slots and not is_shared
        if (has_slot and (stays or home.status.has_room)) or self._is_within_due(home):
            return ""
        return "shared" if is_shared else "full"

    def _beside(self, watcher: Profile) -> Attached | None:
        """A live job's text costs least if the job runs in the process that received it."""
        own = next((each for each in self.holders.values() if each.profile == watcher), None)
        if own is None or not own.is_available or self._should_be_spared(own):
            return None
        return own if self._is_within_due(own) else None

    def _should_be_spared(self, executor: Attached) -> bool:
        """If most executors are short of CPU, moving work between them only makes it worse."""
        return executor.status.strained and 2 * self._strained <= len(self.holders)

    def _is_within_due(self, executor: Attached) -> bool:
        due = self._jobs / max(self._slots, 1) * executor.load.working_slots
        # Chance alone moves a count by about its root.
        return executor.likely_jobs < due + 2 * math.sqrt(due)


def _next_in_turn(executors: Iterable[Attached]) -> Attached | None:
    chosen = None
    for executor in executors:
        if (chosen is None or executor.turn < chosen.turn) and executor.is_available:
            chosen = executor
    return chosen


def _load(executor: Attached) -> float:
    return (executor.likely_jobs + 1) / max(executor.load.working_slots, 0.01)
