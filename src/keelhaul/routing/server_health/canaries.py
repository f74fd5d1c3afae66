"""Canary steps: real steps that test whether a server which is out of service has recovered."""

import math
from collections import defaultdict
from collections.abc import Collection

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.paid_trials import PaidTrials
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import Choice, Step

NEWCOMERS_S = 1.0


class Canaries:
    def __init__(self) -> None:
        # The servers that are out of service and may be tried, as the watch last saw them.
        self.servers: dict[Server, None] = {}
        # For a full server that is failing: a step whose tenant it has not failed, which goes next.
        self.next_up: dict[Server, Step] = {}
        # By a paid server's URL.
        self._paid_trials = defaultdict[str, PaidTrials](PaidTrials)

    def withdraw(self, step: Step) -> None:
        for server in [server for server, waiting in self.next_up.items() if waiting is step]:
            del self.next_up[server]

    def take(
        self, now: float, step: Step, allowed: Collection[ModelState], choice: Choice | None
    ) -> Server | None:
        """A server for this step to try. `choice` is where it would go otherwise, if anywhere."""
        if choice is None:
            # The watch may not yet have seen the latest to fail.
            servers = [
                server for model in allowed for server in model.servers if not server.healthy
            ]
            # The longest overdue goes first, or a lone step would try only the first few.
            avoided = step.history.avoided
            servers.sort(key=lambda each: (each in avoided, len(each.runs), each.breaker.canary_at))
        elif self.servers and not (step.history.setbacks or step.runs):
            models = [model for model in allowed if model is choice.model or not model.slots]
            servers = [server for server in self.servers if server.model in models]
        elif self.servers and not step.runs and _has_met_only_refusals(step, choice.model):
            # One step cannot trip a breaker soon, so it would go on trying those that refuse it.
            servers = [each for each in self.servers if _is_due_again(now, each, choice.model)]
            servers.sort(key=lambda each: each.breaker.canary_at)
        else:
            return None
        for server in servers:
            if not server.may_host(now, step):
                continue
            if server.is_resting:
                if _may_doubt_throttling(step, server):
                    return server
                continue
            if (is_costly := _is_costly_to_try(server)) and not self._is_due(now, step, server):
                continue
            has_failed_tenant = step.job.tenant in server.breaker.strikes
            if not server.has_free_slot:
                if choice is None and server.down_at is None and not has_failed_tenant:
                    self.next_up.setdefault(server, step)
                continue
            if has_failed_tenant and server in self.next_up:
                continue
            if now >= server.breaker.canary_at and not server.healthy:
                server.breaker.canary_at = math.inf
            elif server.down_at is not None or not _may_try_early(now, step, server, choice):
                continue
            if is_costly:
                self._paid_trials[server.url].note(now, step)
            self.withdraw(step)
            return server
        return None

    def _is_due(self, now: float, step: Step, server: Server) -> bool:
        if server.breaker.worked_at >= self._paid_trials[server.url].first_at:
            del self._paid_trials[server.url]
        return self._paid_trials[server.url].is_due(now, step)


def _has_met_only_refusals(step: Step, model: ModelState) -> bool:
    """Whether each of the model's servers in service has refused it, and served nobody since."""
    return all(
        server in step.history.avoided and server.breaker.strikes and server.breaker.is_busy
        for server in model.servers
        if server.counted_slots
    )


def _is_due_again(now: float, server: Server, model: ModelState) -> bool:
    """Whether it is out of service for refusing work, which costs the step no attempt to test."""
    is_due = server.breaker.tripped and now >= server.breaker.canary_at
    return is_due and server.model is model and server.breaker.is_busy and server.down_at is None


def _is_costly_to_try(server: Server) -> bool:
    return server.breaker.failure is not None and server.bills_in_full(server.breaker.failure)


def _may_doubt_throttling(step: Step, server: Server) -> bool:
    """One request at a time finds out whether a Retry-After was meant for unlike steps too."""
    is_free = server.down_at is None and server.has_free_slot and not step.runs
    is_tested = any(run.last_heard_at is None for run in server.runs)
    return is_free and not is_tested and server.is_throttled_for_others(step)


def _may_try_early(now: float, step: Step, server: Server, choice: Choice | None) -> bool:
    """Bad jobs can trip a good server's breaker, so others may try it before that is due."""
    breaker = server.breaker
    if not breaker.tripped or step.runs:
        return False
    if breaker.is_untested_by(step.job.tenant) and (choice is None or not server.runs):
        return True
    if choice is not None or step.history.awaits_recovery:
        return False
    if not breaker.turns_work_away:
        return True
    # The steps that it has turned away would otherwise take every turn, and may be the cause.
    if step.history.setbacks or now - breaker.newcomer_at < NEWCOMERS_S:
        return False
    breaker.newcomer_at = now
    return True
