"""What a leader knows of one executor. Times are on the pause-aware clock."""

import hashlib
import math
from collections import Counter
from dataclasses import dataclass, field
from itertools import chain

from keelhaul.leader.job import LiveJob
from keelhaul.leader.protocol import (
    Hold,
    Learned,
    Load,
    Pool,
    Profile,
    Slots,
    Status,
)

# The connection of the executor in the leader's own process. All others are negative.
LOCAL = 0

# An executor speaks at least twice a second.
_CURRENT_S, SILENCE_S = 0.75, 2.0
# Lateness counts as silence, since a slow link would otherwise keep its slots and stall their jobs.
PING_S, LATE_S = 1.0, 5.0
# Pings queue behind background jobs and labels, and an executor whose pings are late is given up.
_MOST_UNREAD_BYTES = 1 << 20


@dataclass(slots=True, eq=False)
class Attached:
    connection: int
    profile: Profile
    process: int
    status: Status
    heard_at: float
    load: Load = field(default_factory=Load)
    started_at: float = 0.0
    # When nothing was last expected of it. See `Executors.is_excused`.
    excused_at: float = -math.inf
    # How long it took to echo the latest ping.
    round_trip_s: float = 0.0
    # The bytes of background jobs and labels that it may not have read yet, by when they were sent.
    unread: Counter[float] = field(default_factory=Counter)
    # This partition's jobs. Background jobs are no part of its load, since they give way.
    jobs: dict[bytes, LiveJob] = field(default_factory=dict)
    background_jobs: dict[bytes, LiveJob] = field(default_factory=dict)

    # These are the placer's.
    # Every leader ranks the executor by this, and it outlasts a restart.
    name: int = field(init=False)
    # How many of `jobs` have each affinity.
    affinities: dict[int, int] = field(default_factory=dict)
    # A guess at the jobs that other leaders have given it since its last `Load`.
    unreported_jobs: int = 0
    # The same for the text that all leaders have given it.
    unreported_bytes: int = 0
    # It has let an offer wait too long, and gets no other until it is heard again.
    is_suspect: bool = False
    # For stride scheduling: the executor with the least `turn` gets the next new job.
    turn: float = 0.0
    stride: float = 1.0

    # These are the dealer's.
    slots: Slots = field(default_factory=dict)
    # The same by model, if they are as they were dealt.
    shares: dict[str, Slots] = field(default_factory=dict)
    # The last `Pool` that it was sent.
    pool: Pool | None = None
    # The last `Hold` that it was sent.
    hold: Hold | None = None
    # Counts the changes to `slots`. `overstays` is a guess until a status echoes this.
    version: int = 0
    overstays: Slots = field(default_factory=dict)
    # Its slots that others' requests filled under the last dealer.
    was_occupied: Slots = field(default_factory=dict)
    # Holders get slots in proportion to this.
    weight: float = 1.0
    # Its router's last news, and when that came.
    news: tuple[float, Learned] | None = None

    def __post_init__(self) -> None:
        name = f"{self.profile.machine} {self.profile.worker}".encode()
        self.name = int.from_bytes(hashlib.sha256(name).digest()[:8]) | 1

    @property
    def share_id(self) -> int:
        """Names the executor with its present servers, which change when others die."""
        return self.name ^ self.load.version

    @property
    def is_behind(self) -> bool:
        """Whether its link has no room for what can wait."""
        return self.unread.total() >= _MOST_UNREAD_BYTES

    @property
    def has_memory(self) -> bool:
        """Whether it would take a job, of any size."""
        return self.load.text_bytes + self.unreported_bytes < self.load.most_text_bytes

    @property
    def is_available(self) -> bool:
        return not self.is_suspect and self.has_memory

    @property
    def known_jobs(self) -> int:
        """Its normal jobs of all partitions."""
        return len(self.jobs) + self.load.jobs

    @property
    def likely_jobs(self) -> int:
        return len(self.jobs) + self.load.jobs + self.unreported_jobs

    def add(self, job: LiveJob) -> None:
        if job.record.is_background:
            self.background_jobs[job.record.key_hash] = job
        else:
            self.jobs[job.record.key_hash] = job
            self.affinities[job.affinity] = self.affinities.get(job.affinity, 0) + 1

    def remove(self, job: LiveJob) -> None:
        if job.record.is_background:
            del self.background_jobs[job.record.key_hash]
        else:
            del self.jobs[job.record.key_hash]
            if others := self.affinities.pop(job.affinity) - 1:
                self.affinities[job.affinity] = others

    def take_slots(self, slots: Slots, shares: dict[str, Slots] | None = None) -> int:
        """Returns how many it has lost."""
        self.shares, total = shares or {}, 0
        if slots != self.slots:
            overstays = self.overstays = dict(self.overstays)
            for url, count in sorted(self.slots.items() - slots.items()):
                if (lost := count - slots.get(url, 0)) > 0:
                    overstays[url] = overstays.get(url, 0) + lost
                    total += lost
            self.slots = slots
            self.version += 1
        return total

    def has_graph(self) -> bool:
        """Such a job may never be without a request, and can move only then."""
        own = chain(self.jobs.values(), self.background_jobs.values())
        is_reported = self.status.width > 0 or self.load.has_graph
        return is_reported or any(job.record.may_be_wide for job in own)

    def count_steps(self) -> int:
        return self.known_jobs + self.status.width

    def is_silent(self, now: float) -> bool:
        return now - max(self.heard_at, self.excused_at) > SILENCE_S

    def is_late(self, now: float) -> bool:
        return now - max(self.status.echo, self.excused_at) > PING_S + LATE_S

    def has_room(self, now: float) -> bool:
        is_current = now - self.heard_at < _CURRENT_S
        return is_current and self.status.has_room and self.likely_jobs < self.load.working_slots
