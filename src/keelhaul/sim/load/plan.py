"""What load to offer, and to whom."""

import itertools
import math
import random
import uuid
from collections.abc import Iterator
from typing import Literal

import msgspec

from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.sessions import SessionCall
from keelhaul.sim.world import QUILLMARK, WORLDS, Traffic, World, steps_of
from keelhaul.sim.world.graphs import ITEMS, as_graph
from keelhaul.sim.world.images import with_image
from keelhaul.sim.world.skipping import with_skips

_JOBS_PER_S_A_PROCESS = 400
# Each job in flight holds a connection, for about `_USUAL_JOB_S`.
_CONNECTIONS_A_PROCESS = 4000
_USUAL_JOB_S = 20
_MOST_PROCESSES = 64
# From one of an agent's calls to its next.
_AGENT_PERIOD_S = 10
BACKGROUND_TENANT = "batch"
IMAGE_BYTES = 300_000


class LoadPlan(msgspec.Struct, frozen=True, kw_only=True):
    urls: list[str]
    jobs_per_s: float
    duration_s: float
    # Jobs are spread over tenants, so this is an operator's key.
    token: str | None = None
    # A file of certificates to trust in place of the system's.
    authority: str | None = None
    # These two must be those of the simulated servers.
    world_name: str = QUILLMARK.name
    speed: float = 1.0
    # By the name that the cluster calls a model: the id that it sends to the servers.
    model_ids: dict[str, str] = {}
    seed: int = 1
    # How long to wait for jobs after the last offer. By default, until every one has timed out.
    drain_s: float = 920.0
    # Jobs offered before this are left out of the report's `warm` figures.
    warmup_s: float = 0.0
    interval_s: float = 10.0
    follow: Literal["poll", "events", "feed"] = "poll"
    # The share of completed jobs whose grade is sent as feedback.
    labelled: float = 0.0
    # Background jobs come from a tenant of their own, and have no deadline.
    background: bool = False
    # Clients that wait for each job, each at the next node in turn.
    waiters: int = 1
    # Wait at the node that acknowledged the job, for a system whose nodes share nothing cheaply.
    sticky: bool = False
    processes: int | None = None
    # These replace the world's own variety.
    steps: int | None = None
    input_chars: int | None = None
    # With this, inputs are spread evenly on a log scale from `input_chars` up to it.
    most_input_chars: int | None = None
    # The share of offers that are live chats of one step.
    chats: float = 0.0
    # The shares that are graphs, that come as a session with a call for each step, and that hold an
    # image. No offer is of two of these four kinds.
    graphs: float = 0.0
    sessions: float = 0.0
    images: float = 0.0
    image_bytes: int = IMAGE_BYTES
    # Whether a session's calls are live chats.
    streams_sessions: bool = False
    one_tenant: bool = False
    # A factor on the lengths of outputs.
    stretch: float = 1.0
    # Whether a job skips a revision after a check that passes.
    skips: bool = False
    # Every offer is then a streamed call of a coding agent, of about 400 KB. Its session leaves the
    # model to the router, or names one.
    agents: Literal["auto", "named"] | None = None
    # Whether chats have an idempotency key. Most agents send none, and a repeat is then a new job.
    keyed_chats: bool = True
    # The share of ended jobs that are read once more, some seconds later.
    read_again: float = 0.0
    # Whether the notes list every chat that was acknowledged, so that all can be read afterwards.
    lists_chats: bool = False

    def world(self) -> World:
        return WORLDS[self.world_name].faster(self.speed)

    def process_count(self) -> int:
        in_flight = self.jobs_per_s * self.waiters * _USUAL_JOB_S / self.speed
        needed = max(self.jobs_per_s / _JOBS_PER_S_A_PROCESS, in_flight / _CONNECTIONS_A_PROCESS)
        return self.processes or min(math.ceil(needed), _MOST_PROCESSES)

    def sessions_a_process(self) -> int:
        return math.ceil(self.jobs_per_s * _AGENT_PERIOD_S / self.speed / self.process_count())

    def arrivals(self, process: int) -> Iterator[float]:
        """One process's share of a Poisson stream, in seconds from the start."""
        rng = random.Random(f"arrivals {self.seed} {process}")
        rate = self.jobs_per_s / self.process_count()
        times = itertools.accumulate(rng.expovariate(rate) for _ in itertools.count())
        return itertools.takewhile(lambda at: at < self.duration_s, times)

    def requests(self, process: int) -> Iterator[JobRequest]:
        world = self.world()
        traffic = Traffic(world, self.seed * 1000 + process)
        tenant = world.tenants[0] if self.one_tenant else None
        rng = random.Random(f"shapes {self.seed} {process}")
        while True:
            if (chars := self.input_chars) and self.most_input_chars:
                chars = round(chars * (self.most_input_chars / chars) ** rng.random())
            job = traffic.next_job(tenant=tenant, stretch=self.stretch, input_chars=chars)
            if (draw := rng.random()) < self.chats:
                yield msgspec.structs.replace(job.request, steps=steps_of(("solve",)), live=True)
                continue
            request = _with_steps(job.request, self.steps) if self.steps else job.request
            if (draw := draw - self.chats) < self.graphs:
                request = as_graph(request, rng.randint(2, len(ITEMS)))
            elif (draw := draw - self.graphs) < self.sessions:
                session, live = SessionCall(uuid.uuid4().hex), self.streams_sessions
                request = msgspec.structs.replace(request, session=session, live=live)
            else:
                request = with_skips(request) if self.skips else request
                if draw - self.sessions < self.images:
                    request = with_image(request, rng, self.image_bytes)
            yield _in_the_background(request) if self.background else request


def _in_the_background(request: JobRequest) -> JobRequest:
    return msgspec.structs.replace(
        request, priority="background", tenant=BACKGROUND_TENANT, deadline_s=None
    )


def _with_steps(request: JobRequest, count: int) -> JobRequest:
    kinds = itertools.islice(itertools.cycle(step.kind for step in request.steps), count)
    deadline_s = request.deadline_s and request.deadline_s * count / len(request.steps)
    return msgspec.structs.replace(request, steps=steps_of(tuple(kinds)), deadline_s=deadline_s)
