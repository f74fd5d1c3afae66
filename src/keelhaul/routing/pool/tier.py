"""One model within a cell: its servers, and the steps that wait for one of their slots."""

import math
from collections import defaultdict

from keelhaul.config.schema import Model
from keelhaul.routing.estimates.sampler import Sampler
from keelhaul.routing.estimates.scores import Scale
from keelhaul.routing.estimates.speed import Speed
from keelhaul.routing.pool.allowance import Allowance
from keelhaul.routing.pool.limits import Profile
from keelhaul.routing.pool.line import Line
from keelhaul.routing.pool.prefixes import PrefixIndex
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.standing import Standing
from keelhaul.routing.pool.work import Choice, Run, Step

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
        self.prefixes = PrefixIndex()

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
