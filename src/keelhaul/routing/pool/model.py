"""One model, as a router sees it: its servers, and the steps that wait for their slots."""

import math
from collections import defaultdict
from itertools import chain, islice

from keelhaul.config.schema import Model
from keelhaul.routing.pool.adapters import Adapters
from keelhaul.routing.pool.allowance import Allowance
from keelhaul.routing.pool.degradation import Degradation
from keelhaul.routing.pool.grades import Reputation
from keelhaul.routing.pool.limits import ServerProfile
from keelhaul.routing.pool.prefixes import PrefixTree
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.speed import Speed
from keelhaul.routing.pool.step_queue import StepQueue
from keelhaul.routing.pool.work import Choice, Run, Step
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.sampler import Sampler
from keelhaul.routing.statistics.score_scale import Reading, Scale

# Side requests start only below this load, so that few have to be closed for real steps.
SPARE_BELOW = 0.9
# The usual request's predicted length is a mean over about this many.
USUAL_REQUESTS = 300
# What a request has left is dear to work out. So that is done for about this many of a model's,
# and kept for this part of a step's time.
SAMPLED_RESTS = 12
RESTS_KEPT = 0.15


class ModelState:
    def __init__(self, model: Model, position: int) -> None:
        self.config = model
        self.name = model.name
        self.is_paid = False
        # Where its weights are in the predictor's table.
        self.position = position
        # Its place in the configured order, from 0 for the weakest, and the margin that suggests.
        self.rank = 0
        self.margin = self.ordered_margin = 0.0
        self.scale = Scale()
        # For the tenants whose scores are unlike the others'.
        self.own_scales: dict[str, Scale] = {}
        # The model that grades its outputs, which may be itself.
        self.judge: ModelState | None = None
        # As a judge.
        self.reputation = Reputation()
        self.scored = False
        self.compared = False
        self.degradation = Degradation()
        self.allowance = Allowance()
        # Its side requests, oldest first.
        self.sides: dict[Run, None] = {}
        self.speed = Speed()
        self.sampler = Sampler()
        self.servers: list[Server] = []
        # By URL, so that they outlast the slots here.
        self.profiles = defaultdict[str, ServerProfile](ServerProfile)
        # By URL: the context of each that has lately said it has less than is set, and when.
        self.small_servers: dict[str, tuple[int, float]] = {}
        # The largest `max_tokens` and the longest prompt that its servers have taken.
        self.most_accepted_tokens = self.most_accepted_chars = 0
        # Slots on healthy servers, and those servers that have one free.
        self.slots = 0
        self.open: list[Server] = []
        # Its requests, and how many of these slots are in use. A request may be on a server that is
        # down or on a slot that has moved away, and a slot may still run its last holder's request.
        self.running = 0
        self.taken = 0
        # Its background requests, which give way, and so count in none of its other figures.
        self.background = 0
        self.waiting: dict[Step, Choice] = {}
        self.waiting_tokens = 0.0
        self.running_tokens = 0.0
        # The sum of `Run.occupancy` over its requests.
        self._occupancy = 0.0
        self._usual_tokens = self.speed.tokens
        self._started = 0
        # A sample of its requests' tokens to come, in order, and since when it may have been kept.
        self._rests: list[float] | None = None
        self._rests_at = 0.0
        self.queue = StepQueue()
        self.prefixes = PrefixTree()
        self.adapters = Adapters()
        # When it was last sent a request that takes much memory.
        self.had_large_at = -math.inf
        # When it was last sent a live step that any server could have read quickly.
        self.had_hurried_at = -math.inf
        # One slot's share of its smallest server's KV memory, if any server's is known.
        self.slot_tokens = math.inf
        # A few of those servers: the ones whose memory was lately the least wanted, in that order.
        self.roomiest: list[Server] = []
        # The memory of all those servers, and how much of it was lately wanted.
        self.memory_tokens = self.wanted_tokens = 0.0
        # The recent share of their time that went to reading prompts.
        self.reading_share = 0.0
        # For how long a request's memory is usually held.
        self.turnover_s = 0.0
        # The steps that wait for memory and not for a slot, each in the line of one server.
        self.held_back: dict[Step, tuple[Choice, Server]] = {}
        self.memory_queue = StepQueue()
        # The servers whose lines may be able to move, since they were last served.
        self.freed: dict[Server, None] = {}

    @property
    def steps(self) -> list[Step]:
        """All that wait for it."""
        return [*self.waiting, *self.held_back]

    @property
    def has_known_memory(self) -> bool:
        return self.slot_tokens < math.inf

    @property
    def tokens_in_flight(self) -> float:
        """Predicted tokens still to come from the running and the waiting steps."""
        return max(self.running_tokens + self.waiting_tokens, 0.0)

    @property
    def load(self) -> float:
        """The running and the waiting steps, each weighed by its predicted tokens.

        A usual step counts as 1. One that is about to end counts as 0, and an endless one as 2,
        since it can hold no more than its own slot.
        """
        load = self.taken * (self._occupancy / self.running if self.running else 0.5)
        if waiting := len(self.waiting):
            load += waiting * self._chance_of_outlasting(self.waiting_tokens / waiting)
        return 2 * load

    @property
    def has_spare_slot(self) -> bool:
        """Whether it would take a side request."""
        is_quiet = self.taken < SPARE_BELOW * self.slots and not self.waiting
        return is_quiet and self.config.side_requests and bool(self.open) and not self.is_paid

    @property
    def servers_elsewhere(self) -> int:
        """How many of its servers only other routers have slots on."""
        held = {server.url for server in self.servers if server.slots}
        return len(set(self.config.servers) - set(self.config.draining) - held)

    @property
    def is_elsewhere(self) -> bool:
        """Whether other routers have all of its slots, as when this one is stopping."""
        return not any(server.slots for server in self.servers) and self.servers_elsewhere > 0

    def scale_of(self, tenant: str | None) -> Scale:
        return self.scale if tenant is None else self.own_scales.get(tenant, self.scale)

    def reading(self, forecast: Forecast) -> Reading:
        if not (forecast.readings or self.own_scales):
            return self.scale
        return forecast.readings.get(self.position) or self.scale_of(forecast.tenant)

    def runs_due_after(self, time: float) -> int:
        """How many of the `taken` slots run jobs that are due after this."""
        runs = chain(*[server.runs for server in self.servers if server.counted_slots])
        return sum([run.step.job.due_at > time and not run.task.is_background for run in runs])

    def recount(self, server: Server) -> None:
        """Call after any change to a server's health, slots or runs."""
        slots = server.slots if server.healthy else 0
        self.slots += slots - server.counted_slots
        server.counted_slots = slots
        if not slots and server.memory.line:
            self.freed[server] = None
        taken = len(server.runs) - server.background + server.occupied
        taken = taken if taken < slots else slots
        self.taken += taken - server.counted_runs
        server.counted_runs = taken
        is_open = slots > 0 and server.has_free_slot
        if is_open != server.is_open:
            server.is_open = is_open
            if is_open:
                self.open.append(server)
            else:
                self.open.remove(server)

    def note_start(self, run: Run) -> None:
        if run.task.is_background:
            self.background += 1
            run.reserved_tokens = run.predicted_rest
            return
        self.running += 1
        self._started += self._started < USUAL_REQUESTS
        self._usual_tokens += (run.predicted_rest - self._usual_tokens) / self._started
        self.reserve(run, run.predicted_rest)

    def reserve(self, run: Run, tokens: float) -> None:
        """Revise what a request has still to write. A silent one counts as a usual one."""
        if run.task.is_background:
            run.reserved_tokens = tokens
            return
        occupancy = self._chance_of_outlasting(tokens or self._usual_tokens)
        self._occupancy += occupancy - run.occupancy
        self.running_tokens += tokens - run.reserved_tokens
        run.occupancy, run.reserved_tokens = occupancy, tokens

    def note_end(self, run: Run) -> None:
        if run.task.is_background:
            self.background -= 1
            return
        self.running -= 1
        self._occupancy = self._occupancy - run.occupancy if self.running else 0.0
        self.running_tokens = self.running_tokens - run.reserved_tokens if self.running else 0.0

    def has_server_for(self, now: float, step: Step) -> bool:
        """Whether it has a healthy server that has not lately let this step down."""
        shunned = [
            s for s in step.history.avoided if s.model is self and s.is_shunned_by(now, step)
        ]
        return self.slots > sum(server.counted_slots for server in shunned)

    def enqueue(self, step: Step, choice: Choice, priority: float) -> None:
        self.waiting[step] = choice
        self.waiting_tokens += choice.tokens
        self.queue.join(step, priority)

    def hold_back(self, step: Step, choice: Choice, server: Server, need: float) -> None:
        """Moves a waiting step into a server's line."""
        assert step.priority is not None
        if (held := self.held_back.get(step)) is None:
            self.withdraw(step)
            self.memory_queue.join(step, step.priority)
        else:
            del held[1].memory.line[step]
        self.held_back[step] = choice, server
        server.memory.line[step] = step.priority, self.memory_queue.places[step][1], need

    def promote(self, step: Step) -> None:
        """Puts a step that waits for memory before all others, since it is its tenant's turn."""
        step.priority = self.memory_queue.priority_at(0) - 1e-6
        self.memory_queue.move(step, step.priority)
        line = self.held_back[step][1].memory.line
        line[step] = step.priority, *line[step][1:]

    def withdraw(self, step: Step) -> None:
        if self.held_back and (held := self.held_back.pop(step, None)) is not None:
            del (line := held[1].memory.line)[step]
            if line:
                self.freed[held[1]] = None
            self.memory_queue.leave(step)
            return
        self.queue.leave(step)
        tokens = self.waiting.pop(step).tokens
        self.waiting_tokens = self.waiting_tokens - tokens if self.waiting else 0.0

    def age_rests(self, now: float) -> None:
        if now - self._rests_at >= RESTS_KEPT * self.speed.step_s:
            self._rests, self._rests_at = None, now

    def wait_s(self, priority: float = math.inf) -> float:
        """The predicted wait for a slot, by default from the back of the queue."""
        if self.open and not self.waiting:
            return 0.0
        # The first steps in line get the slots of the running requests, as those end. The steps
        # after them get the slots of those first steps.
        place, speed = self.queue.ahead_of(priority) + 1, self.speed
        slots, token_s = self.slots, speed.token_s
        tokens = (place if place < slots else slots) * self._typical_rest()
        if place > slots:
            tokens += (place - slots) * self.waiting_tokens / len(self.waiting)
        wait_s = (tokens * token_s + place * speed.prefill_s) / slots
        # That holds while requests end at random. Those that began together end together.
        stride = slots // SAMPLED_RESTS | 1
        if (rests := self._rests) is None:
            runs = chain.from_iterable([s.runs for s in self.servers if s.counted_slots])
            sample = [run for run in islice(runs, 0, None, stride) if not run.task.is_background]
            rests = self._rests = sorted([run.remaining_tokens() for run in sample])
        # Slots that are free or run something else may come at any time.
        ends = min(place / stride - max(slots // stride - len(rests), 0), len(rests))
        if ends <= 0:
            return wait_s
        least_s = (rests[int(ends) - 1] if ends >= 1 else ends * rests[0]) * token_s
        # A smooth maximum, so that the other requests still count a little.
        return math.pow(wait_s**8 + least_s**8, 1 / 8)

    def _chance_of_outlasting(self, tokens: float) -> float:
        """The chance that a request outlasts a usual one, if both lengths are exponential."""
        return tokens / (tokens + self._usual_tokens)

    def _typical_rest(self) -> float:
        """The tokens that would free slots as fast as now, if every request had that many left.

        It is not the mean, because one endless request does not delay the other slots.
        """
        if not self.running:
            return self._usual_tokens
        return self._usual_tokens * self._occupancy / (self.running - self._occupancy)
