"""Side requests: audits, exploration and agreement drafts, which run beside a step's real attempt.

Each runs on a copy of its step, so that nothing which happens to it can delay or fail the job. It
reserves tokens like any request, starts only on a spare slot, and is closed when a step needs that
slot.
"""

from dataclasses import replace

from keelhaul.routing.attempts import requests
from keelhaul.routing.background.room import Room
from keelhaul.routing.interface import Completion, Task
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import AGREEMENT, CANARY, CONTROL, JUDGE, Choice, Draft, Run, Step
from keelhaul.routing.server_choice import placement
from keelhaul.routing.state import RouterState

# An agreement draft is awaited for this many times its predicted time, or else for this part of
# the time that the real attempt took.
PATIENCE = 1.6
GRACE = 0.25
_KEEPING_SLOTS = (CANARY, CONTROL, JUDGE)


class SideRequests:
    def __init__(self, state: RouterState, room: Room) -> None:
        self._state = state
        self._room = room
        # With those of models that a reload has removed.
        self._runs: dict[Run, None] = {}

    def accompany(self, now: float, step: Step) -> None:
        """Starts any side requests for a step whose first attempt has just been sent."""
        companions, step.companions = step.companions, ()
        for choice, reason in companions:
            model = choice.model
            if not model.has_spare_slot or self._state.shared_queue.places:
                continue
            stand_in = _stand_in(step, reason)
            if server := placement.pick(now, stand_in, choice, self._state.rng):
                self._send(now, stand_in, choice, server)
                if reason == AGREEMENT:
                    model.allowance.earn()
                else:
                    model.allowance.spend()

    def test(self, now: float, step: Step, choice: Choice, server: Server) -> None:
        """Sends a copy of the step to a server that is out of service."""
        stand_in = _stand_in(step, CANARY)
        stand_in.comparison = None
        self._send(now, stand_in, choice, server)

    def grade(
        self,
        now: float,
        step: Step,
        choice: Choice,
        output: Completion,
        prompt_chars: int,
        kept: Server | None,
    ) -> Run | None:
        """Asks a judge about the step's output, on the server with its kept slot if it has one."""
        stand_in = _stand_in(step, JUDGE)
        stand_in.prompt_chars = prompt_chars
        stand_in.job.prefix = stand_in.job.footprint = None
        if (server := kept or placement.pick(now, stand_in, choice, self._state.rng)) is None:
            return None
        if server.url not in self._state.servers:
            # The request must still count if the server's slots come back.
            self._state.leaving[server.url] = server
        self._send(now, stand_in, choice, server)
        (run,) = stand_in.runs
        run.model, run.config, run.graded = choice.model.name, choice.model.config, output
        return run

    def control(self, now: float, step: Step, choice: Choice, server: Server) -> Run:
        stand_in = _stand_in(step, CONTROL)
        stand_in.prompt_chars, stand_in.job.prefix, stand_in.job.footprint = 0, None, None
        self._send(now, stand_in, choice, server)
        (run,) = stand_in.runs
        run.is_control = True
        return run

    def _send(self, now: float, stand_in: Step, choice: Choice, server: Server) -> None:
        assert stand_in.original is not None
        requests.send(self._state, now, stand_in, choice, server)
        self._runs[stand_in.runs[0]] = choice.model.sides[stand_in.runs[0]] = None
        stand_in.original.sides += stand_in.runs

    def awaited_until(self, now: float, step: Step) -> float | None:
        """Until when a step that has one answer should wait for another to compare it with."""
        for run in step.sides:
            if run.reason == AGREEMENT and len(step.voters) == 1:
                took_s = step.voters[0].ended_at - run.started_at
                until = run.started_at + max(PATIENCE * run.choice.seconds, (1 + GRACE) * took_s)
                return until if now < until < step.job.due_at else None
        return None

    def note_end(self, run: Run, draft: Draft | None = None) -> Step:
        """Call once a side request has been released. Returns the step that it ran beside."""
        step = run.step.original
        assert step is not None
        del self._runs[run], run.choice.model.sides[run]
        step.sides.remove(run)
        if draft is not None and draft.vote is not None:
            step.voters.append(draft)
            self._state.predictor.voting.count(step)
        if not step.sides and step.job.step is not step:
            self._state.predictor.voting.conclude(step)
        return step

    def close(self, now: float, run: Run) -> None:
        requests.abandon(self._state, now, run)
        self.note_end(run)

    def settle(self, now: float, step: Step) -> None:
        """The step is over. Audits and exploration run on, for what they will teach."""
        if not step.sides:
            self._state.predictor.voting.conclude(step)
        for run in step.sides[:]:
            if run.reason == AGREEMENT:
                self.close(now, run)

    def make_way(self, now: float) -> None:
        """Free a slot for each step that waits for one. The newest requests have least to lose."""
        for model in self._state.models:
            steps = len(model.waiting) + len(self._state.shared_queue.places)
            if steps:
                # Background requests give way first.
                steps -= self._room.make_way(now, model)
            if steps and model.sides:
                steps -= sum([server.closing for server in model.servers])
                usable = [r for r in reversed(model.sides) if r.reason not in _KEEPING_SLOTS]
                for run in usable[: max(steps, 0)]:
                    self.close(now, run)

    def cancel(self, now: float, task: Task) -> None:
        for run in [run for run in self._runs if run.task is task]:
            self.close(now, run)


def _stand_in(step: Step, reason: str) -> Step:
    job = replace(step.job, forecast=step.job.forecast.copy(), step=None)
    return Step(
        job,
        step.index,
        step.request,
        step.ready_at,
        step.prompt_chars,
        step.tokens,
        reason=reason,
        comparison=step.comparison,
        original=step,
    )
