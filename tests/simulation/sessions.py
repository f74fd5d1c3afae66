"""The jobs workload as calls of sessions, whose home changes leader and hears of calls late."""

from types import SimpleNamespace
from unittest.mock import patch

from keelhaul.api.session_headers import SessionHeaders
from keelhaul.eventloop.request_context import RELAY_S, in_time
from keelhaul.gateway import naming, session_calls, session_home
from keelhaul.gateway.endings import Ending
from keelhaul.gateway.session_recall import SessionRecall
from keelhaul.jobs.records import SessionSaved
from keelhaul.jobs.saved_sessions import key_hash_of
from keelhaul.peers.requests import Read, ReadEnding
from simulation.checks import require
from simulation.clients import JobWorkload

_ROUNDING_S = 0.001


class SessionWorkload(JobWorkload):
    def __init__(self, cluster):
        super().__init__(cluster)
        self._names = ["first"]
        # By name: when its first call was sent, how many were, and the deadlines that they gave.
        self._sessions = {}
        # A home times an outage of every machine by the wall clock.
        wall_clock = SimpleNamespace(time=lambda: cluster.timeline.now)
        self._patches.enter_context(patch.object(session_home, "time", wall_clock))

    def committed(self, shard, entry):
        if not isinstance(saved := entry.record, SessionSaved):
            super().committed(shard, entry)
            return
        name = next(n for n in self._sessions if key_hash_of(saved.tenant, n) == saved.key_hash)
        holds = saved.deadline_s in self._sessions[name].deadlines
        require(holds, "a session keeps its own deadline", saved)
        holds = all(job_id in self._promises.jobs for job_id, _, _ in saved.latest)
        require(holds, "a session saves only accepted calls", saved)

    def _new_request(self):
        random = self._random
        if random.random() < 0.1:
            self._names.append(f"session {len(self._names)}")
        # No two calls give the same deadline, and the shortest pass while their session goes on.
        deadline_s = random.choice([None, random.uniform(0.1, 1), random.uniform(30, 60)])
        headers = SessionHeaders(random.choice(self._names[-3:]), deadline_s, None, None)
        request = super()._new_request()
        return headers.apply(request, has_deadline=False, has_workflow=False, unnamed=())

    async def _offer(self, front, key_hash, request, submit):
        timeline = self._cluster.timeline
        fresh = SimpleNamespace(began_at=timeline.now, calls=0, deadlines={None})
        session = self._sessions.setdefault(request.session.id, fresh)
        session.calls += 1
        session.deadlines.add(request.session.deadline_s)

        async def check_and_submit(stamped):
            self._check_stamp(stamped.session, session)
            self._bodies[id(stamped)] = self._bodies[id(request)]
            return await submit(stamped)

        async def ask_home(asked):
            async with (context := in_time(RELAY_S)):
                return await front._caller.call(asked, object, context)

        def read(job_id, tenant):
            return front.read(Read(naming.key_hash_of_id(job_id), job_id, tenant))

        async def no_calls(*_):
            """Stored jobs are dated by the wall clock, which is not simulated."""
            return []

        async def endings(of_key):
            async with (context := in_time(RELAY_S)):
                return [await front._caller.call(ReadEnding(of_key), Ending, context)]

        async def ending(tenant, job_id):
            return (await endings(naming.key_hash_of_id(job_id)))[0]

        return await session_calls.submit_call(
            request,
            key_hash,
            check_and_submit,
            [ask_home],
            read,
            SessionRecall(no_calls, no_calls, ending, endings),
            in_time(RELAY_S),
        )

    def _check_stamp(self, call, session):
        jobs = self._promises.jobs.values()
        ended = [job for job in jobs if job.ended and job.request.session.id == call.id]
        require(call.deadline_s in session.deadlines, "a session keeps its own deadline", call)
        age_s = self._cluster.timeline.now - session.began_at
        require(0 <= call.elapsed_s <= age_s + _ROUNDING_S, "a session is never due early", call)
        require(session.calls > 1 or not call.has_begun, "a first call begins its session", call)
        require(call.depth <= len(ended), "a call follows only calls that have ended", call)
        steps = sum(len(job.outputs) for job in ended)
        require(len(call.earlier) <= steps, "a session hears of each step at most once", call)
        self._cluster.counters["calls that follow another"] += call.depth > 0
