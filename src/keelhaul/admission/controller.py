"""Decides, at a partition's leader, whether the scheduler itself has room for more work.

It guards the disks, memory and CPU. Whether the model servers have room is for the router to
decide, and it is asked only about the jobs that pass here.

CPU is guarded by a limit on jobs in flight, since a job costs CPU for as long as it runs. The limit
applies only once timers have run late for some time, so a burst or a single pause does not trigger
it. It is lowered by admitting fewer jobs than end, because its effect shows only as jobs end. A
faster cut would refuse everything for a while, and then leave the processes idle.

Work that has begun comes first. An append is never refused for the number of jobs, and has more
room than a new job, on disk and in memory.
"""

import math
from collections.abc import Callable, Iterable
from itertools import islice
from typing import NamedTuple

from keelhaul.admission.account import Account
from keelhaul.admission.fair_share import MOST_FOR_ONE, is_within_share
from keelhaul.admission.load import AIM_S, MOST_LATE_S, SPARE_BELOW_S
from keelhaul.admission.refusal import FULL_OF_JOBS, Refusal
from keelhaul.clock import PauseAwareClock
from keelhaul.jobs.growth_order import Standing

# Every node keeps the packed text of every unfinished job in memory.
_PACKED_BYTES = 1280 << 20
# A job's executor also keeps its text unpacked, and repetitive text can be thousands of times
# larger in that form. Where executors have memory for more than this, the text of closed jobs
# counts for that much less. Open jobs count in full, since nodes unpack them too, for readers.
_UNPACKED_BYTES = 1280 << 20
# What a job takes beside its text. Nothing else bounds the open jobs that wait for steps.
_BYTES_A_JOB = 2 << 10
# Jobs grow after they are admitted, so one tenant's can pass those limits. Tenants that hold under
# the first share of them may then still have the second between them.
_LITTLE, _KEPT_FOR_LITTLE = 0.02, 0.1
# While less than this part of them is in use, even a tenant that has it all is within its share.
_ROOM_FOR_ALL = 0.25
# The part of a limit on memory within which a new open job must fit, so that it has room to grow.
_NEW_OPEN_PART = 0.75
# The same for any new job of a tenant whose appends were lately refused for memory, so that they
# get what is freed. It lasts for longer than any of them is told to wait.
_YIELDING_PART, _YIELDING_S = 0.95, 60.0
# The same for an append that is likely to free memory soon: one that closes its job, or that would
# get a tenant's work moving again.
_FINISHING_PART = 1.05
# The same for the appends to each tenant's leading jobs.
_LEADING_PART = 1.2
# The same for the appends to each tenant's first jobs, which may also pass its share.
_TENANTS_FIRST_PART = 1.25
# Unfinished background jobs have a limit of their own, which is 262,144 jobs of up to 4 KiB.
_BACKGROUND_BYTES = 1 << 30
_MOST_BACKGROUND_DELAY_S = 0.5

# Lateness above `_TOLERATED_S` is summed over ticks, and the limit applies once that sum reaches
# `_MOST_DEBT_S`.
_TOLERATED_S, _MOST_DEBT_S = 0.04, 0.4
# The first limit is this many times the jobs in flight. That stops a flood at once, but does not
# yet refuse a steady load. In a rush it is the second, since jobs then pile up for a few seconds.
_HEADROOM, _RUSH_HEADROOM = 1.15, 1.3
# Calls of sessions that have begun may pass the limit by this factor, so new sessions are refused
# first. It is not unbounded, since a session may make many calls at once.
_BEGUN_HEADROOM = 2.0
# The limit can fall far faster than sessions end. So those calls may also fill what it lately was,
# which fades by a factor of e in this time.
_BEGUN_FALL_S = 60.0
# While processes are late, each job that ends makes room for (target lateness / lateness) to this
# power of a new one.
_REPLACED_POWER = 0.5
# The logarithm of the limit rises by this much each second when processes are idle, and falls by it
# when they are as late as can be.
_FASTEST_CHANGE = 0.6
# This few jobs in flight cannot be the cause of a process's lateness.
_FEW_JOBS = 8
# Nor can this many small ones. Refusing them would not relieve a process that is late for other
# work, such as another tenant's reads or large jobs.
_FEW_SMALL_JOBS, _SMALL_TEXT_BYTES = 64, 1 << 20
# So the jobs that are younger than this have as many places past the limit, or one for so many
# jobs in flight. Long jobs that come that way add to the load slowly, and only up to this lateness.
_SHORT_S, _JOBS_A_SPARE_PLACE, _SPARE_PLACES_BELOW_S = 10.0, 8, MOST_LATE_S / 2
# Less than this in a few seconds cannot be the cause either.
_MUCH_NEW_TEXT_BYTES = 4 << 20
# The limit on jobs is fair enough until one tenant's are this many times the size of the others'.
_FAR_LARGER = 8

# How many submissions the receiving processes should forward for each job that is admitted. Routers
# do best when they can choose among several, but each costs CPU at the leader and at an executor.
_OFFERS_WANTED, FEWEST_OFFERS_WANTED = 3.0, 1.5

_RUSH_S = 3.0


class Storage(NamedTuple):
    """The state of the partition's log and disks."""

    # Why no job can be saved, or empty.
    trouble: str
    is_congested: bool
    packed_bytes: int


class Demand(NamedTuple):
    """What room is wanted for."""

    # Whether the job may grow further.
    stays_open: bool = False
    # Set for an append, and None for a new job.
    standing: Standing | None = None
    continues_a_session: bool = False
    # For a new job: whether appends of its tenant's are waiting for memory.
    yields: bool = False

    def fits(self, held: float, used: float, most_held: float = 0.0) -> bool:
        """These are the parts of a limit that the tenant, all tenants and the largest one have."""
        if (standing := self.standing) is None:
            if self.yields and not _may_grow(held, used, _YIELDING_PART):
                return False
            if not self.stays_open or used >= 1:
                return used < 1 and is_within_share(held, 1 - used)
            # What one tenant's jobs have grown by must not take the room for others' new ones.
            used -= max(most_held - MOST_FOR_ONE * _NEW_OPEN_PART, 0.0)
            return used < _NEW_OPEN_PART and is_within_share(held, _NEW_OPEN_PART - used)
        if standing.is_first_of_all:
            return True
        if standing.is_first_of_tenant:
            return used < _TENANTS_FIRST_PART
        if standing.is_leading:
            part = _LEADING_PART
        else:
            part = _FINISHING_PART if standing.is_behind_idle or not self.stays_open else 1.0
        return _may_grow(held, used, part)


def _may_grow(held: float, used: float, part: float) -> bool:
    # For one tenant the parts are scaled down, so that even its leading jobs stop at its share.
    if held > MOST_FOR_ONE * part / _LEADING_PART:
        return False
    return used < part and is_within_share(held, part - used)


_NEW_JOB = Demand()
_TOO_MUCH_TEXT = "Too much text is already in flight."


def bookkeeping_refusal(storage: Storage) -> Refusal | None:
    """Such a job saves answers that would expire, so it waits for no backlog and no spare CPU."""
    if storage.trouble:
        return Refusal(storage.trouble, 10.0)
    return Refusal(_TOO_MUCH_TEXT, 2.0) if storage.is_congested else None


class Controller:
    def __init__(self, account: Account, newest: Callable[[], Iterable[float]] = tuple) -> None:
        """`newest` gives the times at which the jobs in flight were accepted, the latest first."""
        self._account, self._newest = account, newest
        # The partition's part of the unpacked text that the executors can hold.
        self.executors_bytes = 0
        self._most_jobs = math.inf
        # The highest that it has lately been, when it applied.
        self._recent_limit = 0.0
        self._ended_jobs = 0
        self._late_s = 0.0
        self._debt_s = 0.0
        self._rush_s = 0.0
        # By tenant, and whether the jobs are background jobs: for how long new ones still yield.
        self._yielding_s: dict[tuple[str, bool], float] = {}
        self._clock = PauseAwareClock(MOST_LATE_S)

    @property
    def offers_wanted(self) -> float:
        """Fewer when CPU runs short, as the routers' choice among jobs is given up first."""
        shortage = 1.0 if self.is_refusing else min(self._late_s / AIM_S, 1.0) ** 2
        return _OFFERS_WANTED - shortage * (_OFFERS_WANTED - FEWEST_OFFERS_WANTED)

    @property
    def is_refusing(self) -> bool:
        """Whether the jobs in flight are at or near the limit that guards the CPU."""
        return self._most_jobs < 1.1 * self._account.total_jobs + 1

    def refusal(self, tenant: str, storage: Storage, demand: Demand = _NEW_JOB) -> Refusal | None:
        if storage.trouble:
            return Refusal(storage.trouble, 10.0)
        return self._memory_refusal(tenant, storage, demand) or self._cpu_refusal(tenant, demand)

    @property
    def background_delay_s(self) -> float:
        """How long a new background job should wait, which slows a batch without refusing it."""
        shortage = (self._late_s - SPARE_BELOW_S) / (AIM_S - SPARE_BELOW_S)
        return _MOST_BACKGROUND_DELAY_S * min(max(shortage, 0.0), 1.0)

    def background_refusal(
        self,
        storage: Storage,
        own_bytes: int,
        all_bytes: int,
        demand: Demand = _NEW_JOB,
        most_bytes: int = 0,
        tenant: str = "",
    ) -> Refusal | None:
        """The sizes are of the tenant's unfinished background jobs, and of everyone's.

        `most_bytes` is what the largest tenant has of them.
        """
        if storage.trouble:
            return Refusal(storage.trouble, 10.0)
        is_new = demand.standing is None
        if storage.is_congested or (is_new and storage.packed_bytes >= _PACKED_BYTES):
            return Refusal(_TOO_MUCH_TEXT, 2.0)
        held, used, most_held = (n / _BACKGROUND_BYTES for n in (own_bytes, all_bytes, most_bytes))
        if (tenant, True) in self._yielding_s:
            demand = demand._replace(yields=True)
        if not demand.fits(held, used, most_held):
            is_shared = own_bytes < all_bytes < _BACKGROUND_BYTES
            return Refusal("Too many background jobs are waiting.", 30.0, over_share=is_shared)
        # Background jobs are refused at the first lateness, so that normal jobs need not be.
        if self.is_refusing or self._late_s > AIM_S:
            return Refusal("The scheduler has no CPU to spare for background jobs.", 1.0)
        return None

    def note_refused_append(self, tenant: str, *, is_background: bool) -> None:
        self._yielding_s[tenant, is_background] = _YIELDING_S

    def expect_a_rush(self, inherited_jobs: int = 0) -> None:
        """Work is coming that says nothing about the load, such as a lost node's or a catch-up."""
        if not self.is_refusing:
            self._rush_s = _RUSH_S
            self._most_jobs += inherited_jobs

    def observe(self, now: float, late_s: float, backlog_s: float = math.inf) -> None:
        """Call each tick, with the load signal of the processes that the partition's jobs need.

        The limit on jobs answers only to the part of their lateness that less work would cure.
        """
        self._late_s, backlog_s = late_s, min(backlog_s, late_s)
        self._rush_s -= (elapsed_s := self._clock.tick(now))
        if self._clock.has_just_woken:
            self.expect_a_rush()
        self._account.age(elapsed_s)
        self._yielding_s = {key: s - elapsed_s for key, s in self._yielding_s.items() if s > 0}
        self._debt_s = min(max(self._debt_s + backlog_s - _TOLERATED_S, 0.0), _MOST_DEBT_S)
        if self._most_jobs == math.inf:
            if self._debt_s == _MOST_DEBT_S and self._account.jobs:
                headroom = _RUSH_HEADROOM if self._rush_s > 0 else _HEADROOM
                self._most_jobs = max(headroom * self._account.total_jobs, _FEW_JOBS)
        elif self._rush_s <= 0:
            self._steer(elapsed_s, backlog_s)
        self._ended_jobs = self._account.ended_jobs
        self._recent_limit *= math.exp(-elapsed_s / _BEGUN_FALL_S)
        if self._most_jobs < math.inf:
            self._recent_limit = max(self._recent_limit, self._most_jobs)

    def _memory_refusal(self, tenant: str, storage: Storage, demand: Demand) -> Refusal | None:
        account = self._account
        worth = _UNPACKED_BYTES / max(_UNPACKED_BYTES, self.executors_bytes)

        def counted(jobs: int, text_bytes: int, open_bytes: int) -> float:
            return _BYTES_A_JOB * jobs + open_bytes + worth * (text_bytes - open_bytes)

        total = counted(account.total_jobs, account.total_text_bytes, account.total_open_bytes)
        used = max(storage.packed_bytes / _PACKED_BYTES, total / _UNPACKED_BYTES)
        if used < _ROOM_FOR_ALL and not storage.is_congested:
            return None

        def share_of(name: str) -> float:
            size = counted(account.jobs[name], account.text_bytes[name], account.open_bytes[name])
            return used * size / max(total, 1)

        held = share_of(tenant)
        if (tenant, False) in self._yielding_s:
            demand = demand._replace(yields=True)
        if not storage.is_congested:
            if demand.fits(held, used):
                return None
            shares = [share_of(name) for name in account.jobs]
            if demand.fits(held, used, max(shares, default=0.0)):
                return None
            little = sum(share for share in shares if share < _LITTLE)
            if held < _LITTLE and total and little < _KEPT_FOR_LITTLE:
                return None
        if storage.is_congested or not demand.fits(0.0, used):
            return Refusal(_TOO_MUCH_TEXT, 2.0)
        return Refusal("Too much text of this tenant's is in flight.", 2.0, over_share=True)

    def _cpu_refusal(self, tenant: str, demand: Demand) -> Refusal | None:
        account, limit, few = self._account, self._most_jobs, float(_FEW_SMALL_JOBS)
        if self._takes_others_cpu_with_text(tenant):
            cause = "The scheduler has no CPU for more of this tenant's text."
            return Refusal(cause, 2.0, over_share=True)
        if demand.standing is not None:
            # The job has counted toward the limit since it was accepted.
            return None
        if demand.continues_a_session:
            limit, few = max(_BEGUN_HEADROOM * limit, self._recent_limit), _BEGUN_HEADROOM * few
        if account.total_jobs < limit or account.jobs[tenant] + 1 <= account.share(tenant) * limit:
            return None
        if account.total_jobs < few and account.text_bytes[tenant] < _SMALL_TEXT_BYTES:
            return None
        if self._has_place_beside_long_jobs(tenant):
            return None
        return Refusal(FULL_OF_JOBS, 2.0, account.is_over_share(tenant))

    def _has_place_beside_long_jobs(self, tenant: str) -> bool:
        """Long streams can hold the whole limit, and refusing short jobs would not end them."""
        account = self._account
        if self._late_s > _SPARE_PLACES_BELOW_S or tenant in account.new_text_bytes:
            return False
        places = min(_FEW_SMALL_JOBS, account.total_jobs // _JOBS_A_SPARE_PLACE)
        last = next(islice(self._newest(), places, None), math.inf)
        return last < self._clock.ticked_at - _SHORT_S

    def _takes_others_cpu_with_text(self, tenant: str) -> bool:
        """A few large jobs cost more than many small ones, which the limit on jobs would refuse."""
        account = self._account
        if account.new_text_bytes.get(tenant, 0.0) < _MUCH_NEW_TEXT_BYTES:
            return False
        is_short = self._late_s > SPARE_BELOW_S or self.is_refusing
        if not (is_short and (others := account.active_tenants() - {tenant})):
            return False
        others_bytes = sum([account.text_bytes[other] for other in others])
        usual_bytes = others_bytes / sum([account.jobs[other] for other in others])
        return account.piece_bytes[tenant] > _FAR_LARGER * usual_bytes

    def _steer(self, elapsed_s: float, late_s: float) -> None:
        jobs, limit = self._account.total_jobs, self._most_jobs
        if late_s < AIM_S:
            limit, change = max(limit, jobs), (1 - late_s / AIM_S) ** 2
        else:
            replaced = math.pow(AIM_S / late_s, _REPLACED_POWER)
            limit -= (1 - replaced) * (self._account.ended_jobs - self._ended_jobs)
            # Near the worst lateness clients repeat their requests, which makes it worse still.
            change = -(((late_s - AIM_S) / (MOST_LATE_S - AIM_S)) ** 3)
        limit = max(limit * math.exp(_FASTEST_CHANGE * change * elapsed_s), _FEW_JOBS)
        self._most_jobs = math.inf if limit > 2 * jobs + _FEW_JOBS else limit
