"""Control requests, which tell a step that kills engines from one that has met an outage.

In a busy pool, other jobs show which servers work. An idle server is asked for one token instead,
with a prompt that holds nothing of any job's.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from keelhaul.routing.attempts.side_requests import SideRequests
from keelhaul.routing.pool.crashes import CRASH_WINDOW_S, MAX_CRASHES
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import SILENCE_S, Run, Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState

# How many of the servers that the step has not been to are asked.
UNTRIED_ASKED = 4


@dataclass(slots=True)
class _Experiment:
    began_at: float
    requests: list[Run]


class Controls:
    def __init__(self, state: RouterState, sides: SideRequests) -> None:
        self._state, self._sides = state, sides
        self._experiments: dict[Step, _Experiment] = {}

    def begin(self, now: float, run: Run) -> bool:
        """Whether the step of this failed request must wait for control requests."""
        step, history = run.step, run.step.history
        if step in self._experiments:
            return True
        doubted = _doubted(step)
        # One loss alone is nearly always settled by the next probe.
        if len(doubted) < max(MAX_CRASHES - 1 - len(history.crashes), 2):
            return False
        if all(history.lost_on[server].at <= history.examined_until for server in doubted):
            return False
        models = fitting.allowed_models(step, self._state.models)
        servers = [server for model in models for server in model.servers]
        idle = [server for server in servers if _may_be_asked(server)]
        untried = [server for server in idle if server.healthy and server not in history.avoided]
        if len(servers) <= MAX_CRASHES or not untried:
            return False
        asked = [server for server in idle if server in doubted]
        asked += self._state.rng.sample(untried, min(len(untried), UNTRIED_ASKED))
        choice = replace(run.choice, tokens=1.0, max_tokens=1, judge=None)
        requests = [
            self._sides.control(now, step, replace(choice, model=server.model), server)
            for server in asked
        ]
        self._experiments[step], history.examined_until = _Experiment(now, requests), now
        return True

    def concluded(self, now: float) -> Iterator[Step]:
        """The steps that have waited long enough."""
        for step, experiment in list(self._experiments.items()):
            running = [request for request in experiment.requests if request.live]
            if running and now - experiment.began_at < SILENCE_S:
                continue
            del self._experiments[step]
            for request in running:
                self._sides.close(now, request)
            if step.job.step is step:
                _conclude(now, step, experiment)
                yield step


def _conclude(now: float, step: Step, experiment: _Experiment) -> None:
    history, asked = step.history, [request.host for request in experiment.requests]
    working = [server for server in asked if server.controlled_at >= experiment.began_at]
    if not working:
        # Either all are broken or none takes such a request, so nothing is known of the step.
        history.examined_until = math.inf
        return
    for server in working:
        # The step could not go to the quick ones while it waited for the slow.
        server.controlled_at = now
    for server in _doubted(step):
        if server in asked:
            server.lost[step] = history.lost_on[server]
            server.lost[step].is_confirmed = True
    history.needs_output_until = now + SILENCE_S


def _doubted(step: Step) -> list[Server]:
    """Those that broke off its request and have done no work since, however long ago that was."""
    return [
        server
        for server, loss in step.history.lost_on.items()
        if loss.window_s == CRASH_WINDOW_S
        and server.down_at is None
        and not any(loss is crash for crash in step.history.crashes)
        and max(server.breaker.worked_at, server.controlled_at) < loss.at
    ]


def _may_be_asked(server: Server) -> bool:
    is_idle = server.has_free_slot and not server.runs
    is_serving = server.down_at is None and not (server.is_resting or server.draining)
    return is_idle and is_serving and not server.model.is_paid
