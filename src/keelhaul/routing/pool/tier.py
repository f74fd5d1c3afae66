"""One model within a cell: its servers, and the steps that wait for one of their slots."""

import math
from collections import defaultdict
from random import Random

from keelhaul.config.schema import Model
from keelhaul.routing.estimates.sampler import Sampler
from keelhaul.routing.estimates.scores import Scale
from keelhaul.routing.estimates.speed import Speed
from keelhaul.routing.pool.allowance import Allowance
from keelhaul.routing.pool.limits import Profile
from keelhaul.routing.pool.line import Line
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.standing import Standing
from keelhaul.routing.pool.work import SILENCE_S, Choice, Run, Step

SERVERS_COMPARED = 4
# A server this close to its model's usual speed counts as equal, so that equals share the work.
SPEED_TOLERANCE = 1.25
TOO_SLOW_FOR_HASTE = 1.6
# For a server that has gone silent, or that keeps failing the step's tenant.
SUSPICION_PENALTY = 4.0
WARM_CACHE_SAVING = 0.15
# Side requests start only below this load, so that few have to be closed for real steps.
SPARE_BELOW = 0.9


class Tier:
    def __init__(self, model: Model, position: int) -> None:
        self.model = model
        self.name = model.name
        # Where its weights are in the predictor's table.
        self.position = position
        # Its place in the configured order, from 0 for the weakest, and the margin that suggests.
        self.rank = 0
        self.margin = 0.0
        self.scale = Scale()
        self.scored = False
        self.compared = False
        # The log-odds that an unscored output loses for each unit of overrun.
        self.length_slope = 0.0
        self.standing = Standing()
        self.allowance = Allowance()
        # Its side requests, oldest first.
        self.sides: dict[Run, None] = {}
        self.speed = Speed()
        self.sampler = Sampler()
        self.servers: list[Server] = []
        # By URL, so that they outlast the slots here.
        self.profiles = defaultdict[str, Profile](Profile)
        # Slots on healthy servers, and those servers that have one free.
        self.slots = 0
        self.open: list[Server] = []
        self.running = 0
        self.waiting: dict[Step, Choice] = {}
        self.waiting_tokens = 0.0
        self.running_tokens = 0.0
        self.line = Line()

    @property
    def tokens_in_flight(self) -> float:
        """Predicted tokens still to come from the running and the waiting steps."""
        return max(self.running_tokens + self.waiting_tokens, 0.0)

    @property
    def has_spare_slot(self) -> bool:
        """Whether it would take a side request."""
        is_quiet = self.running < SPARE_BELOW * self.slots and not self.waiting
        return is_quiet and self.model.side_requests and bool(self.open)

    def recount(self, server: Server) -> None:
        """Call after any change to a server's health, slots or runs."""
        slots = server.slots if server.healthy else 0
        self.slots += slots - server.counted_slots
        server.counted_slots = slots
        is_open = slots > 0 and server.has_free_slot
        if is_open != server.is_open:
            server.is_open = is_open
            if is_open:
                self.open.append(server)
            else:
                self.open.remove(server)

    def pick(self, now: float, step: Step, choice: Choice, rng: Random) -> Server | None:
        """The free server whose predicted tokens in flight will slow this step least."""
        servers = self._open_for_retry(now, step) if step.avoided else self.open
        tokens = choice.tokens
        if not servers:
            return None
        # Starting anywhere breaks ties fairly. A large pool is sampled, which does nearly as well.
        start = int(rng.random() * len(servers))
        if len(servers) > 2 * SERVERS_COMPARED:
            stride = len(servers) // SERVERS_COMPARED
            servers = [servers[start - n * stride] for n in range(SERVERS_COMPARED)]
        else:
            servers = servers[start:] + servers[:start]
        warm = step.job.last_server
        if warm is not None and warm.is_open and warm.tier is self and not step.avoided:
            servers.append(warm)
        best, least, silent_since = servers[0], math.inf, now - SILENCE_S / 2
        for server in servers:
            # Even an empty server takes the step's own time, which load can about double.
            cost = tokens + server.predicted_tokens / server.slots
            if server is warm:
                cost -= WARM_CACHE_SAVING * tokens
            if server.slowness > SPEED_TOLERANCE:
                cost *= server.slowness / SPEED_TOLERANCE
            if server.awaited_at < silent_since and (server.runs or step.runs):
                cost *= SUSPICION_PENALTY
            if server.breaker.strikes and server.breaker.is_failing_for(now, step.job.tenant):
                cost *= SUSPICION_PENALTY
            if cost < least:
                best, least = server, cost
        if best.slowness > TOO_SLOW_FOR_HASTE and len(self.servers) > 1:
            # A step in a hurry waits for another slot, but for less time than this one would cost.
            extra_s = (best.slowness - 1) * choice.seconds
            if extra_s > step.spare_s and now - step.ready_at < extra_s / 2:
                return None
        return best

    def _open_for_retry(self, now: float, step: Step) -> list[Server]:
        """The free servers that have not failed the step, with the fewest suspects of a crash."""
        servers = self.open
        if self.has_server_for(now, step):
            servers = [server for server in servers if step.avoided.get(server, now) <= now]
        if step.suspected_until > now:
            counts = {
                s: len(s.suspects_beside(now, step)) for s in servers if s.may_host(now, step)
            }
            fewest = min(counts.values(), default=0)
            servers = [server for server, count in counts.items() if count == fewest]
        return servers

    def has_server_for(self, now: float, step: Step) -> bool:
        """Whether it has a healthy server that has not lately let this step down."""
        shunned = [s for s, until in step.avoided.items() if until > now and s.tier is self]
        return self.slots > sum(server.counted_slots for server in shunned)

    def enqueue(self, step: Step, choice: Choice, priority: float) -> None:
        self.waiting[step] = choice
        self.waiting_tokens += choice.tokens
        self.line.join(step, priority)

    def withdraw(self, step: Step) -> None:
        self.line.leave(step)
        tokens = self.waiting.pop(step).tokens
        self.waiting_tokens = self.waiting_tokens - tokens if self.waiting else 0.0

    def wait_s(self, priority: float = math.inf) -> float:
        """The predicted wait for a slot, by default from the back of the queue."""
        if self.open and not self.waiting:
            return 0.0
        return (self.line.ahead_of(priority) + 1) * self.speed.step_s / self.slots
