"""Control requests, which tell a step that kills engines from one that has met an outage.

In a busy pool, other jobs show which servers work. An idle server is asked for one token instead,
with a prompt that holds nothing of any job's.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from keelhaul.routing.attempts.side_requests import SideRequests
from keelhaul.routing.pool.breaker import WITNESSES
from keelhaul.routing.pool.crashes import CRASH_WINDOW_S, MAX_CRASHES, REJECTION_WINDOW_S, Loss
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.step_history import LAST_ATTEMPTS, MAX_FAILURES
from keelhaul.routing.pool.work import OUTAGE_GRACE_S, SILENCE_S, Run, Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState

# How many of the servers that the step has not been to are asked. All of them are asked once, when
# it has only its last attempts left and none is known to work.
UNTRIED_ASKED = 4
# A step that may have killed all the servers held here waits this long for others to be dealt.
DEALT_S = 4.0


@dataclass(slots=True)
class _Experiment:
    began_at: float
    requests: list[Run]
    # One job's parallel steps share it.
    steps: dict[Step, None]
    # Whether all the servers that are held here have failed the step, and there are others.
    is_cornered: bool
    # Set once those have failed its requests too, while it waits for servers to compare them with.
    awaits_others_until: float | None = None
    extended_at: float = -math.inf


class Controls:
    def __init__(self, state: RouterState, sides: SideRequests) -> None:
        self._state, self._sides = state, sides
        # By `Step.suspect`.
        self._experiments: dict[object, _Experiment] = {}

    def begin(self, now: float, run: Run) -> bool:
        """Whether the step of this failed request must wait for control requests."""
        step, history = run.step, run.step.history
        if (experiment := self._experiments.get(step.suspect)) is not None:
            experiment.steps[step] = None
            return True
        if not (history.failed_at or history.lost_on):
            return False
        models = fitting.allowed_models(step, self._state.models)
        servers = [server for model in models for server in model.servers]
        is_cornered = any(model.servers_elsewhere for model in models) and all(
            not server.has_worked_since(history.failed_at.get(server, -math.inf))
            for server in servers
            if server.counted_slots
        )
        if is_cornered := is_cornered and history.setbacks > 1:
            asked = [s for s in servers if s.counted_slots and _may_be_asked(step, s)]
        else:
            asked = self._choose(now, step, servers)
        if not asked:
            return False
        choice = replace(run.choice, tokens=1.0, max_tokens=1, judge=None)
        requests = [
            self._sides.control(now, step, replace(choice, model=server.model), server)
            for server in asked
        ]
        self._experiments[step.suspect] = _Experiment(now, requests, {step: None}, is_cornered)
        if step.job.footprint is not None:
            step.job.footprint.examined_until = now + SILENCE_S
        return True

    def _choose(self, now: float, step: Step, servers: list[Server]) -> list[Server]:
        history, doubted = step.history, _doubted(step)
        idle = [server for server in servers if _may_be_asked(step, server)]
        untried = [s for s in idle if s.healthy and s not in history.avoided and s not in doubted]
        elsewhere = sum(model.servers_elsewhere for model in {server.model for server in servers})
        if len(servers) + elsewhere <= MAX_CRASHES or not untried:
            return []
        asked = [server for server in idle if server in doubted]
        is_running_out = history.spent >= MAX_FAILURES - LAST_ATTEMPTS and not history.has_searched
        if is_running_out and not any(
            s.has_worked_since(history.first_setback_at) for s in servers
        ):
            history.has_searched = True
            # In an outage every step gets this far, and they must not all ask every server.
            return [server for server in untried if now - server.failed_at > OUTAGE_GRACE_S]
        # One loss alone is nearly always settled by the next probe.
        if len(doubted) < max(MAX_CRASHES - 1 - len(history.crashes), 2):
            return []
        if all(loss.at <= history.examined_until for loss in doubted.values()):
            return []
        return asked + self._state.rng.sample(untried, min(len(untried), UNTRIED_ASKED))

    def concluded(self, now: float) -> Iterator[Step]:
        """The steps that have waited long enough."""
        for suspect, experiment in list(self._experiments.items()):
            running = [request for request in experiment.requests if request.live]
            if running and now - max(experiment.began_at, experiment.extended_at) < SILENCE_S:
                continue
            for request in running:
                self._sides.close(now, request)
            if experiment.is_cornered and self._goes_on_elsewhere(now, experiment):
                continue
            del self._experiments[suspect]
            for step in experiment.steps:
                if step.job.step is step:
                    _conclude(now, step, experiment)
                    yield step

    def _goes_on_elsewhere(self, now: float, experiment: _Experiment) -> bool:
        """Only another holder's server can show whether the step killed these, or met an outage."""
        step = next((step for step in experiment.steps if step.job.step is step), None)
        if experiment.awaits_others_until is None:
            self._take_out_of_service(now, experiment)
            if step is None or step.history.examined_until == math.inf:
                return False
            harmed = len(_doubted(step)) + len(step.history.crashes)
            began_at, asked = experiment.began_at, experiment.requests
            if harmed < MAX_CRASHES - 1 or any(r.host.controlled_at >= began_at for r in asked):
                return False
            experiment.awaits_others_until = now + DEALT_S
        if step is None or now >= experiment.awaits_others_until:
            return False
        models = fitting.allowed_models(step, self._state.models)
        servers = (server for model in models for server in model.servers if server.healthy)
        dealt = [s for s in servers if s not in step.history.avoided and _may_be_asked(step, s)]
        if dealt:
            choice = experiment.requests[0].choice
            experiment.requests += [
                self._sides.control(now, step, replace(choice, model=server.model), server)
                for server in dealt[:UNTRIED_ASKED]
            ]
            experiment.is_cornered, experiment.extended_at = False, now
        return True

    def _take_out_of_service(self, now: float, experiment: _Experiment) -> None:
        """The leader deals out other servers only for those that are `failing`."""
        for request in experiment.requests:
            failed = request.host.failed_control
            if failed is not None and failed[0] >= experiment.began_at and not request.is_adapted:
                for _ in range(WITNESSES):
                    request.host.strike(now, request, failed[1], self._state.rng, witness=object())


def _conclude(now: float, step: Step, experiment: _Experiment) -> None:
    history, asked = step.history, [request.host for request in experiment.requests]
    history.examined_until = experiment.began_at
    if step.job.footprint is not None:
        step.job.footprint.examined_until = now
    for server in asked:
        if server.failed_at >= experiment.began_at:
            # The step need not spend an attempt on finding that out.
            history.failed_at[server] = server.failed_at
            history.avoided.setdefault(server, now)
    working = [server for server in asked if server.controlled_at >= experiment.began_at]
    if not working:
        # Either all are broken or none takes such a request, so nothing is known of the step.
        # If it had been to all of them, and no other was sought, that comparison is still to come.
        is_uncompared = experiment.is_cornered and experiment.awaits_others_until is None
        if not is_uncompared:
            history.examined_until = math.inf
        return
    for server in working:
        # The step could not go to the quick ones while it waited for the slow.
        server.controlled_at = now
    for server, loss in _doubted(step).items():
        if server in asked:
            server.lost[step] = history.lost_on[server] = loss
            loss.is_confirmed = True
    if history.lost_on:
        history.needs_output_until = now + SILENCE_S


def _doubted(step: Step) -> dict[Server, Loss]:
    """Those that broke off its job's request and have done no work since, however long ago."""
    footprint = step.job.footprint
    return {
        server: loss
        for server, loss in (
            step.history.lost_on | (footprint.lost_on if footprint else {})
        ).items()
        if loss.window_s in (CRASH_WINDOW_S, REJECTION_WINDOW_S)
        and server.down_at is None
        and not any(loss is crash for crash in step.history.crashes)
        and not server.has_worked_since(loss.at)
    }


def _may_be_asked(step: Step, server: Server) -> bool:
    model = server.model
    if model.is_paid:
        # Only a pool of engines that the step is going through is worth a bill.
        is_in_use = any(other.model is model for other in step.history.avoided)
        if not is_in_use or len(model.config.servers) <= MAX_CRASHES:
            return False
    is_idle = server.has_free_slot and not server.runs
    return is_idle and server.down_at is None and not (server.is_resting or server.draining)
