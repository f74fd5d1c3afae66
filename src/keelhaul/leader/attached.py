"""What a leader knows of one executor. Times are on the pause-aware clock."""

from collections import Counter
from dataclasses import dataclass, field

from keelhaul.leader.job import LiveJob
from keelhaul.leader.protocol import (
    Hold,
    Learned,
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
    status: Status
    heard_at: float
    slots: Slots = field(default_factory=dict)
    # The last `Hold` that it was sent.
    hold: Hold | None = None
    # Counts the changes to `slots`. `overstays` is a guess until a status echoes this.
    version: int = 0
    overstays: Slots = field(default_factory=dict)
    # Its slots that others' requests filled under the last leader.
    was_occupied: Slots = field(default_factory=dict)
    working_slots: int = 0
    # Holders get slots in proportion to this.
    weight: float = 1.0
    jobs: dict[bytes, LiveJob] = field(default_factory=dict)
    # These are no part of its load, since they give way.
    background_jobs: dict[bytes, LiveJob] = field(default_factory=dict)
    # It has let an offer wait too long, and gets no other until it is heard again.
    is_suspect: bool = False
    # How long it took to echo the latest ping.
    round_trip_s: float = 0.0
    # For stride scheduling: the executor with the least `turn` gets the next new job.
    turn: float = 0.0
    stride: float = 1.0
    # The bytes of background jobs and labels that it may not have read yet, by when they were sent.
    unread: Counter[float] = field(default_factory=Counter)
    # Its router's last news, and when that came.
    news: tuple[float, Learned] | None = None

    @property
    def is_behind(self) -> bool:
        """Whether its link has no room for what can wait."""
        return self.unread.total() >= _MOST_UNREAD_BYTES

    def jobs_like(self, job: LiveJob) -> dict[bytes, LiveJob]:
        return self.background_jobs if job.record.is_background else self.jobs

    def take_slots(self, slots: Slots) -> None:
        if slots != self.slots:
            lost = Counter(self.slots) - Counter(slots)
            self.overstays = dict(Counter(self.overstays) + lost)
            self.slots = slots
            self.version += 1

    def has_graph(self) -> bool:
        """Such a job may never be without a request, and can move only then."""
        return self.status.width > 0 or any(
            job.record.may_be_wide
            for jobs in (self.jobs, self.background_jobs)
            for job in jobs.values()
        )

    def count_steps(self) -> int:
        return len(self.jobs) + self.status.width

    def count_working_slots(self) -> None:
        down = set(self.status.down)
        self.working_slots = sum([n for url, n in self.slots.items() if url not in down])

    def is_silent(self, now: float) -> bool:
        return now - self.heard_at > SILENCE_S

    def is_late(self, now: float) -> bool:
        return now - self.status.echo > PING_S + LATE_S

    def has_room(self, now: float) -> bool:
        is_current = now - self.heard_at < _CURRENT_S
        return is_current and self.status.has_room and len(self.jobs) < self.working_slots
