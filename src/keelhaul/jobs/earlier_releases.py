"""What one log still holds of releases up to 0.7.0, which kept keys and sessions another way.

Their keys were not scoped to a session, and they saved each session's state in records of its own.
Both last only until they expire, and new calls of sessions look here until then.
"""

from keelhaul.jobs.records import SessionSaved
from keelhaul.jobs.session_table import Session

# By session key. The time is the entry's, on the log's clock.
SavedSessions = dict[bytes, tuple[float, SessionSaved]]
# The most that a saved session, and each of its calls and offers, takes in a checkpoint.
_SESSION_BYTES, _CALL_BYTES = 121, 64


class EarlierReleases:
    def __init__(self, sessions: SavedSessions, last_ended_s: float, live_jobs: int) -> None:
        self.sessions = dict(sessions)
        # When the last of their jobs ended, and how many have yet to.
        self.last_ended_s, self.live_jobs = last_ended_s, live_jobs

    @property
    def size(self) -> int:
        """About the most that the sessions take in a checkpoint. Most list one call."""
        return (_SESSION_BYTES + 3 * _CALL_BYTES) * len(self.sessions)

    def has_jobs_after(self, time_s: float) -> bool:
        """Whether any of their jobs ended after this time, or has yet to."""
        return self.live_jobs > 0 or self.last_ended_s > max(time_s, -1.0)

    def find(self, key: bytes) -> Session | None:
        if key not in self.sessions:
            return None
        at_s, record = self.sessions[key]
        state = at_s - record.elapsed_s, record.deadline_s, record.calls, at_s - record.quiet_s
        depth = max([depth for _, depth, _ in record.latest], default=0)
        return Session(key, record.tenant, *state, depth, is_between_calls=True)

    def note_end(self, time_s: float) -> None:
        self.last_ended_s, self.live_jobs = time_s, self.live_jobs - 1

    def save(self, record: SessionSaved, time_s: float) -> None:
        if record.calls:
            self.sessions[record.key_hash] = time_s, record
        else:
            self.sessions.pop(record.key_hash, None)

    def expire(self, time_s: float) -> None:
        self.sessions = {
            key: (saved_s, record)
            for key, (saved_s, record) in self.sessions.items()
            if time_s - saved_s <= record.lasts_s
        }
