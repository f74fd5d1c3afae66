"""The servers that one job's parallel steps have reached, and those that they may have crashed.

Those steps share their job's input, so they are one suspect. Nothing tells a harmful job from a
sound one before a server loses a request. Until then no step waits: they only keep to few servers.
"""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from keelhaul.routing.pool.crashes import (
    CRASH_WINDOW_S,
    ISOLATING_CRASHES,
    MAX_CRASHES,
    REJECTION_WINDOW_S,
    SILENCE_WINDOW_S,
    VERDICT_S,
    Loss,
    have_like_ages,
    is_past,
    is_poison,
)
from keelhaul.routing.pool.paid_trials import next_trial_at

if TYPE_CHECKING:
    from keelhaul.routing.pool.server import Server
    from keelhaul.routing.pool.work import Run

# The steps spread over this many servers, and go to another only if those are full.
SPREAD = 3
# Servers that crash together may have met one outage, so it takes two more to show the cause.
MOST_HARMED = SPREAD + ISOLATING_CRASHES
# Fewer steps that fail in a row are more likely bad items than a server's outage.
OUTAGE_STEPS = 4


@dataclass(slots=True)
class _BilledFailures:
    """One job's on one paid server, since that last worked."""

    first_at: float
    last_at: float
    steps: set[object] = field(default_factory=set)


class Footprint:
    def __init__(self) -> None:
        self.runs: dict[Server, list[Run]] = {}
        # The servers that have answered it, each with a few steps that it has failed since.
        self.answered_by: dict[Server, set[object]] = {}
        self._billed: dict[Server, _BilledFailures] = {}
        self.has_loss = False
        # While control requests look into its losses, it reaches no further server.
        self.examined_until = -math.inf
        # Each server's latest loss, and the crashes, since a request last got past their point.
        self.lost_on: dict[Server, Loss] = {}
        self._crashes: list[tuple[Server, Loss]] = []
        # Whether it has gone to a further server since those losses began.
        self._has_moved = False
        self._reviewed_at = -math.inf

    @property
    def is_spread(self) -> bool:
        return self.has_loss or len(self.runs) >= SPREAD

    @property
    def crashes(self) -> list[Loss]:
        return sorted([crash for _, crash in self._crashes], key=lambda crash: crash.at)

    @property
    def is_poison(self) -> bool:
        """Whether its steps were twice retried after a crash, only to meet another like it."""
        if not is_poison(crashes := self.crashes):
            return False
        latest = crashes[1 - MAX_CRASHES :]
        # So many steps meet many restarts, and that none had text yet shows no likeness.
        if not (latest[-1].streamed_chars or have_like_ages(latest)):
            return False
        return all(
            crashes[-n].at - crashes[-n].age_s > crashes[-n - 1].at
            for n in range(1, ISOLATING_CRASHES + 1)
        )

    def note_start(self, run: Run) -> None:
        if self.lost_on and run.host not in self.runs and run.host not in self.lost_on:
            self._has_moved = True
        self.runs.setdefault(run.host, []).append(run)

    def note_end(self, run: Run) -> None:
        self.runs[run.host].remove(run)
        if not self.runs[run.host]:
            del self.runs[run.host]

    def note_answer(self, server: Server) -> None:
        self.answered_by[server] = set()
        self._billed.pop(server, None)
        self._acquit()

    def note_error(self, server: Server, step_id: object) -> None:
        if (failed := self.answered_by.get(server)) is not None and len(failed) < OUTAGE_STEPS:
            failed.add(step_id)

    def has_seen_break(self, server: Server) -> bool:
        """Whether a server that answered the job now fails step after step, and serves nobody."""
        failed = len(self.answered_by.get(server, ()))
        return min(failed, server.breaker.failures_in_a_row) >= OUTAGE_STEPS

    def note_billed_failure(self, now: float, server: Server, step_id: object) -> None:
        failures = self._billed.get(server)
        if failures is None or server.has_worked_since(failures.last_at):
            failures = self._billed[server] = _BilledFailures(now, now)
        failures.last_at = now
        if len(failures.steps) < OUTAGE_STEPS:
            failures.first_at = now
            failures.steps.add(step_id)

    @property
    def paces_trials(self) -> bool:
        return any(map(self._is_failing, self._billed))

    def _is_failing(self, server: Server) -> bool:
        failures = self._billed.get(server)
        if failures is None or len(failures.steps) < OUTAGE_STEPS:
            return False
        return not server.has_worked_since(failures.last_at)

    def awaits_trial(self, now: float, server: Server) -> bool:
        """One job trips no breaker, so it paces its own trials of a paid server that fails it."""
        if not self._is_failing(server):
            return False
        failures = self._billed[server]
        return now < next_trial_at(failures.first_at, failures.last_at) or any(
            run.started_at > failures.last_at for run in self.runs.get(server, ())
        )

    def note_loss(self, server: Server, loss: Loss) -> None:
        self.has_loss, self.lost_on[server] = True, loss

    def note_crash(self, server: Server, crash: Loss) -> None:
        self.note_loss(server, crash)
        self._crashes.append((server, crash))

    def may_reach(self, now: float, server: Server) -> bool:
        """After a loss, the steps stay where they are until one gets past the point of it."""
        if self.awaits_trial(now, server):
            return False
        if self.lost_on and now > self._reviewed_at:
            self._review(now)
        if not self.lost_on or server in self.runs:
            return True
        doubted = {host for host, loss in self.lost_on.items() if host.is_in_doubt(now, loss)}
        if server in doubted:
            return True
        crashed = {host for host, crash in self._crashes if now - crash.at < SILENCE_WINDOW_S}
        if not (harmed := doubted | crashed):
            return True
        lost_at = max(loss.at for loss in self.lost_on.values())
        is_early = now < max(lost_at + VERDICT_S, self.examined_until) or server.alive_at < lost_at
        if is_early and len(harmed) >= ISOLATING_CRASHES:
            return False
        if len(harmed | self.runs.keys()) < MAX_CRASHES:
            return True
        if self.runs.keys() - doubted - {host for host in crashed if host.down_at is not None}:
            return False
        if len(harmed) < MOST_HARMED or server in crashed:
            return True
        return self._is_owed_a_try(server, harmed) or self._met_an_outage(server, harmed)

    def _is_owed_a_try(self, server: Server, harmed: set[Server]) -> bool:
        """Whether it gets one more server, since waiting for its own would settle nothing."""
        windows = {self.lost_on[host].window_s for host in harmed}
        if windows == {SILENCE_WINDOW_S} and not self._has_moved:
            # A hung server that answers probes may never be restarted.
            return True
        model, *others = {host.model for host in harmed}
        if others or server.model is model:
            return False
        return windows == {REJECTION_WINDOW_S} or all(
            host in harmed or not host.counted_slots for host in model.servers
        )

    def _met_an_outage(self, server: Server, harmed: set[Server]) -> bool:
        """Whether servers that it never reached have failed too, or others have been added."""
        since = min(self.lost_on[host].at for host in harmed)
        return server.joined_at > since or any(
            other.failed_at > since - CRASH_WINDOW_S
            for model in {host.model for host in (server, *harmed)}
            for other in model.servers
            if other not in self.lost_on
        )

    def _review(self, now: float) -> None:
        self._reviewed_at = now
        losses = sorted(self.lost_on.values(), key=lambda loss: loss.age_s)
        # A request that hangs its server grows old too, so only its text counts then.
        may_hang = any(loss.window_s == SILENCE_WINDOW_S for loss in losses)
        for server, runs in self.runs.items():
            for run in runs if server.down_at is None else ():
                lived_to = (run.last_heard_at or run.started_at) if may_hang else server.alive_at
                age_s = max(lived_to, run.last_heard_at or lived_to) - run.started_at
                if not run.stalled and is_past(losses, age_s, run.streamed_chars):
                    self._acquit()
                    return

    def _acquit(self) -> None:
        self.lost_on.clear()
        self._crashes.clear()
        self._has_moved = False
