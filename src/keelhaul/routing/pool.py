"""The servers that a cell holds: their health, their load, and the queue for each model."""

from __future__ import annotations

import heapq
import itertools
import math
from dataclasses import dataclass, field
from random import Random

from keelhaul.config.schema import Model
from keelhaul.routing.features import MODELS
from keelhaul.routing.speed import Speed
from keelhaul.routing.work import Choice, Run, Step, Ticket

# Failures in a row, of different jobs, that take a server out of service.
STRIKES = 3
FAILURE_SLOWNESS = 1.3
FIRST_TRIAL_S = 0.5
LONGEST_TRIAL_S = 3.0
SERVERS_COMPARED = 8
# A server this close to its model's usual speed counts as equal, so that equals share the work.
SPEED_TOLERANCE = 1.25
WARM_CACHE_DISCOUNT = 0.85


@dataclass(slots=True, eq=False)
class Server:
    url: str
    tier: Tier
    probe_at: float
    alive_at: float = -math.inf
    slots: int = 0
    draining: bool = False
    runs: dict[Run, None] = field(default_factory=dict)
    # The sum of its runs' `reserved`, worked out afresh at every inspection.
    reserved: float = 0.0
    # Its time for a request over its model's usual time. Failures add to it, and it fades.
    slowness: float = 1.0
    down_at: float | None = None
    probed_at: float | None = None
    # Who has failed here since the last success.
    strikes: set[object] = field(default_factory=set)
    trial_at: float = math.inf
    trial_gap_s: float = FIRST_TRIAL_S
    # What its tier last counted for it.
    counted_slots: int = 0
    is_open: bool = False

    @property
    def failing(self) -> bool:
        return len(self.strikes) >= STRIKES

    @property
    def healthy(self) -> bool:
        return self.down_at is None and len(self.strikes) < STRIKES

    @property
    def state(self) -> str:
        if self.down_at is not None:
            return "down"
        return "failing" if self.failing else "draining" if self.draining else "up"

    def reserved_tokens(self, now: float) -> int:
        if self.down_at is not None:
            return 0
        return math.ceil(sum([run.remaining_tokens(now) for run in self.runs]))

    def strike(self, now: float, witness: object, rng: Random) -> None:
        """Count a failure. One job is one witness, so a bad job cannot condemn a server."""
        if not self.failing:
            self.strikes.add(witness)
            self.slowness = min(self.slowness * FAILURE_SLOWNESS, 10.0)
        if self.failing and self.trial_at == math.inf:
            self.trial_at = now + self.trial_gap_s * rng.uniform(0.7, 1.3)
            self.trial_gap_s = min(2 * self.trial_gap_s, LONGEST_TRIAL_S)
        self.tier.recount(self)

    def probe_soon(self, now: float) -> None:
        if self.probed_at is None and now - self.alive_at > 0.5:
            self.probe_at = now

    def succeed(self, now: float) -> None:
        self.alive_at = now
        if self.strikes or self.down_at is not None:
            if not self.healthy:
                self.slowness = 1.0
            self.strikes.clear()
            self.down_at = None
            self.trial_at, self.trial_gap_s = math.inf, FIRST_TRIAL_S
            self.tier.recount(self)


class Tier:
    """One model: its servers here, and the steps that wait for one of their slots."""

    def __init__(self, model: Model) -> None:
        self.model = model
        self.name = model.name
        self.position = MODELS.position(model.name)
        # Its place in the configured order, from 0 for the weakest.
        self.rank = 0
        self.speed = Speed()
        self.scored = False
        self.servers: list[Server] = []
        # Slots on healthy servers, and those servers that have one free.
        self.slots = 0
        self.open: list[Server] = []
        self.running = 0
        self.waiting: dict[Step, Choice] = {}
        self.waiting_tokens = 0.0
        self.running_tokens = 0.0
        self._queue: list[tuple[float, int, Ticket]] = []
        self._arrivals = itertools.count()

    @property
    def tokens_in_flight(self) -> float:
        """Predicted tokens still to come from the running and the waiting steps."""
        return max(self.running_tokens + self.waiting_tokens, 0.0)

    def recount(self, server: Server) -> None:
        """Call after any change to a server's health, slots or runs."""
        slots = server.slots if server.healthy else 0
        self.slots += slots - server.counted_slots
        server.counted_slots = slots
        is_open = len(server.runs) < slots
        if is_open != server.is_open:
            server.is_open = is_open
            if is_open:
                self.open.append(server)
            else:
                self.open.remove(server)

    def pick(self, step: Step, tokens: float, rng: Random) -> Server | None:
        """The free server whose predicted tokens in flight will slow this step least."""
        servers = self.open
        if step.avoided and self.has_server_for(step):
            servers = [server for server in servers if server not in step.avoided]
        if len(servers) > SERVERS_COMPARED:
            servers = rng.choices(servers, k=SERVERS_COMPARED)
        warm = step.job.last_server
        if warm is not None and warm.is_open and warm.tier is self and not step.avoided:
            servers = [warm, *servers]
        best, least = None, math.inf
        for server in servers:
            # Even an empty server takes the step's own time, which load can about double.
            cost = tokens + server.reserved / server.slots
            cost *= max(server.slowness, SPEED_TOLERANCE)
            if server is warm:
                cost -= (1 - WARM_CACHE_DISCOUNT) * tokens
            cost *= 1 + 0.001 * rng.random()
            if cost < least:
                best, least = server, cost
        return best

    def has_server_for(self, step: Step) -> bool:
        """Whether it has a healthy server that has not already let this step down."""
        return self.slots > sum([s.counted_slots for s in step.avoided if s.tier is self])

    def enqueue(self, step: Step, choice: Choice, priority: float) -> None:
        step.ticket = Ticket(step, choice)
        self.waiting[step] = choice
        self.waiting_tokens += choice.tokens
        if len(self._queue) > 2 * len(self.waiting) + 64:
            self._queue = [entry for entry in self._queue if entry[2].step.ticket is entry[2]]
            heapq.heapify(self._queue)
        heapq.heappush(self._queue, (priority, next(self._arrivals), step.ticket))

    def withdraw(self, step: Step) -> None:
        self.waiting_tokens -= self.waiting.pop(step).tokens
        if not self.waiting:
            self.waiting_tokens = 0.0
            self._queue.clear()

    def front(self, count: int) -> list[Step]:
        """The next step to run, then some others from near the front."""
        queue = self._queue
        while queue and queue[0][2].step.ticket is not queue[0][2]:
            heapq.heappop(queue)
        return [ticket.step for _, _, ticket in queue[:count] if ticket.step.ticket is ticket]
