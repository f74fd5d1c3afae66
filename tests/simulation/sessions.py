"""The jobs workload as calls of sessions, checked against the manual's rules and the log.

The rules' limits are made small, so that sessions end in each way during a schedule.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from unittest.mock import patch

import msgspec

from keelhaul.api.session_headers import SessionHeaders
from keelhaul.gateway import naming
from keelhaul.jobs import session_table
from keelhaul.jobs.sessions import unpack_earlier
from keelhaul.leader import sessions
from simulation.checks import require
from simulation.clients import JobWorkload
from simulation.promises import Promises

_MAX_CALLS, _AFTER_DEADLINE_S, _IDLE_S = 5, 0.5, 0.4
_ROUNDING_S = 0.002
_PLACED = "a call has its place in its session"


@dataclass
class _Name:
    """What the log has of one id. Times are on the shard's clock."""

    # Of all its sessions, and of the latest.
    jobs: list = field(default_factory=list)
    calls: list = field(default_factory=list)
    began_s: float = 0.0
    deadline_s: float | None = None


class SessionPromises(Promises):
    def __init__(self, cluster, retention_s):
        super().__init__(cluster, retention_s)
        # By input: when each request was made.
        self.made_at = {}
        self._names = defaultdict(_Name)
        self._left_s = {}

    def committed(self, shard, entry):
        super().committed(shard, entry)
        if getattr(entry.record, "call", None) is not None:
            require(shard == 0, "a session has one log", entry.record.job_id)
            self._check_call(entry)

    def check_shown(self, rendered, least_version, began_at):
        super().check_shown(rendered, least_version, began_at)
        left_s, shown = self._left_s[rendered.id], msgspec.json.decode(rendered.json)
        holds = shown["deadline_s"] == (left_s and max(left_s, 0))
        require(holds, "a call shows what its session had left", shown)

    def _check_call(self, entry):
        record, call, job = entry.record, entry.record.call, self.jobs[entry.record.job_id]
        name, counters = self._names[job.request.session.id], self._cluster.counters
        ending = self._ending(name, entry.time_s, job.stamped_at)
        if ending != "either":
            require((call.number == 0) == bool(ending), _PLACED, ending, call)
        if call.number == 0:
            counters[f"sessions begun: {ending}"] += 1
            name.calls, name.began_s, name.deadline_s = [], call.began_s, None
            # Its time counts from when its leader had it, which is before its record.
            waited_s = job.stamped_at - self.made_at[job.request.input]
            holds = 0 <= entry.time_s - call.began_s <= waited_s + _ROUNDING_S
            require(holds, "a session begins with its first accepted call", call)
        require(call.number == len(name.calls), _PLACED, "its count", call)
        name.deadline_s = name.deadline_s or job.request.session.deadline_s
        holds = (call.began_s, call.deadline_s) == (name.began_s, name.deadline_s)
        require(holds, _PLACED, "its deadline", call)
        self._left_s[job.id] = name.deadline_s and record.deadline_s
        if name.deadline_s is not None:
            early_s = name.began_s + name.deadline_s - entry.time_s - record.deadline_s
            require(early_s <= _ROUNDING_S, "a call is never due before its session", call)
        ended = [each for each in name.calls if each.ended]
        require(call.depth <= len(ended), "a call follows only calls that have ended", call)
        steps = sum([len(each.outputs) for each in name.calls])
        holds = len(unpack_earlier(call.earlier)) <= steps
        require(holds, "a session hears of each step at most once", call)
        counters["calls that follow another"] += call.depth > 0 and bool(call.earlier)
        name.jobs.append(job)
        name.calls.append(job)

    def _ending(self, name, time_s, stamped_at):
        """Why the id's session is over for a call at this time, or "" if it is not."""
        if not name.calls:
            return "a new id"
        if len(name.calls) >= _MAX_CALLS:
            return "after the last call"
        if time_s > name.began_s + (name.deadline_s or math.inf) + _AFTER_DEADLINE_S:
            return "after the deadline"
        if time_s <= max([job.ended_s for job in name.jobs]) + _IDLE_S:
            return ""
        # A call whose end was yet to be committed could still have run on.
        return "after idling" if max([job.ended_at for job in name.jobs]) < stamped_at else "either"


class SessionWorkload(JobWorkload):
    make_promises = SessionPromises

    def __init__(self, cluster):
        super().__init__(cluster)
        self._names = ["first"]
        limits = {"MAX_CALLS": _MAX_CALLS, "AFTER_DEADLINE_S": _AFTER_DEADLINE_S, "_TICK_S": 0.1}
        self._patches.enter_context(patch.multiple(session_table, IDLE_S=_IDLE_S, **limits))
        self._patches.enter_context(patch.object(sessions, "IDLE_S", _IDLE_S))

    def _new_request(self):
        random = self._random
        if random.random() < 0.1:
            self._names.append(f"session {len(self._names)}")
        name = random.choice(self._names[-2:] if random.random() < 0.8 else self._names)
        # No two calls give the same deadline, and the shortest pass while their session goes on.
        deadline_s = random.choice([None, random.uniform(0.1, 1), random.uniform(30, 60)])
        request = super()._new_request()
        self._promises.made_at[request.input] = self._cluster.timeline.now
        headers = SessionHeaders(name, deadline_s, None, None)
        return headers.apply(request, has_deadline=False, has_workflow=False, unnamed=())

    def _new_key_hash(self):
        return naming.hash_call(b"", "", "", None, self._cluster.setup.shards)
