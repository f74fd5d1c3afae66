"""Inspects each server in turn: its signs of life, its silent requests and its predicted work."""

import math

from keelhaul.clock import PauseAwareClock
from keelhaul.routing.attempts import continuing, copies, pulse, requests, silence, starting_over
from keelhaul.routing.attempts.dispatch import Dispatcher
from keelhaul.routing.attempts.retries import Retries
from keelhaul.routing.culprits import works_on_step
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import CANARY, SILENCE_S, Run
from keelhaul.routing.server_health import blame
from keelhaul.routing.server_health.staleness import Staleness
from keelhaul.routing.state import RouterState

TICKS_PER_ROUND = 4
# While all its requests are streaming, a server is inspected only every third round.
CALM_INSPECTION_S = 1.1
SUSPECT_S = SILENCE_S - CALM_INSPECTION_S
# A server is probed after this much quiet. With one round and the probe's 2 s, that is less than
# the 5 s within which a dead server must be shown as down.
QUIET_S = (1.4, 2.0)
PROBES_AT_ONCE = 25
IDLE_FADE = 0.9
# A server that ignores probes may still run steps, so one is tried now and then.
SILENT_CANARY_S = 10.0
SECOND_PATIENCE = 3
# A probe that fails sooner than this was refused, and did not time out.
REFUSED_S = 1.0


class Watchdog:
    def __init__(self, state: RouterState, dispatcher: Dispatcher, retries: Retries) -> None:
        self._state = state
        self._dispatcher = dispatcher
        self._retries = retries
        self._turn = 0
        self._groups: list[list[Server]] = [[]] * TICKS_PER_ROUND
        self.clock = PauseAwareClock()
        self._staleness = Staleness()

    def reserve(self, now: float, server: Server) -> int:
        return server.reserve(now, self._staleness.through(now))

    def regroup(self, now: float) -> None:
        for server in self._state.servers.values():
            # Its last holder may have found it dead, so it is not shown as up on trust.
            if server.state == "unknown" and server.probed_at is None:
                blame.probe(self._state, now, server)
        servers = [*self._state.servers.values(), *self._state.leaving.values()]
        self._groups = [servers[turn::TICKS_PER_ROUND] for turn in range(TICKS_PER_ROUND)]
        self._dispatcher.canaries.servers.clear()

    def tick(self, now: float) -> None:
        self.clock.tick(now)
        self._staleness.tick(now)
        self._turn = (self._turn + 1) % TICKS_PER_ROUND
        canaries = self._dispatcher.canaries.servers
        for server in self._groups[self._turn]:
            is_due = now >= server.inspect_at or now >= server.probe_at or not server.healthy
            if server.runs and is_due:
                self._inspect_runs(now, server)
            if now >= server.probe_at:
                self._probe(now, server)
            if not server.healthy:
                self._offer_canary(now, server)
            elif canaries:
                canaries.pop(server, None)

    def probed(self, now: float, server: Server, alive: bool) -> None:
        self.clock.tick(now)
        sent_at, server.probed_at = server.probed_at, None
        if sent_at is None:
            return
        soonest_s = QUIET_S[0]
        if server.state == "unknown" and len(self._state.servers) > PROBES_AT_ONCE:
            # The first probes went out together, so the second are spread over a whole period.
            soonest_s, server.is_probed_early = 0.0, True
        server.probe_at = now + self._state.rng.uniform(soonest_s, QUIET_S[1])
        if alive:
            # The server may be idle because it was slow, and only a request can tell whether it
            # still is. So its measured slowness fades.
            server.slowness **= IDLE_FADE
            server.show_life(now)
            server.expire_losses(sent_at)
            if server.may_be_crashing:
                # A crashing process may go on answering probes for a moment.
                server.probe_at = now
            return
        if sent_at < self.clock.woke_at:
            server.probe_at = now
            return
        heard_at = max(server.alive_at, server.last_output_at())
        if heard_at > sent_at:
            server.probe_at = heard_at + QUIET_S[0]
            return
        if server.is_streaming(now - QUIET_S[0]):
            # It takes no new connection but finishes its requests, as in a graceful shutdown.
            server.probe_at = now + (0.0 if server.may_be_crashing else QUIET_S[0])
            return
        server.is_refusing = now - sent_at < REFUSED_S
        if server.down_at is None:
            server.down_at = now
            server.breaker.canary_at = now + SILENT_CANARY_S
            server.model.recount(server)
            self._retries.crashed(now, server, sent_at)
            self._inspect_runs(now, server)
        if server.is_refusing:
            # A step would be refused too.
            server.breaker.canary_at = now + SILENT_CANARY_S

    def _probe(self, now: float, server: Server) -> None:
        is_early, server.is_probed_early = server.is_probed_early, False
        is_wanted = is_early or server.breaker.strikes or server.may_be_crashing
        if server.url not in self._state.servers and not server.runs:
            server.lost.clear()
            server.probe_at = now + QUIET_S[1]
        elif now - server.alive_at < QUIET_S[0] and not is_wanted:
            server.probe_at = server.alive_at + self._state.rng.uniform(*QUIET_S)
        else:
            blame.probe(self._state, now, server)

    def _offer_canary(self, now: float, server: Server) -> None:
        breaker = server.breaker
        server.end_throttling(now)
        self._dispatcher.canaries.servers[server] = None
        is_out = breaker.tripped or server.down_at is not None
        if is_out and breaker.canary_at == math.inf and not server.runs:
            # The last canary step ended without showing whether the server works.
            breaker.canary_at = now + (SILENCE_S if server.down_at is None else SILENT_CANARY_S)

    def _inspect_runs(self, now: float, server: Server) -> None:
        speed, last_heard_at, quiet = server.model.speed, -math.inf, []
        has_changed = False
        for run in server.runs:
            if run.streamed_chars >= run.revise_at_chars:
                run.revise()
            has_changed |= run.reserved_tokens != run.predicted_rest
            heard_at = run.last_heard_at
            if heard_at is None:
                heard_at = run.started_at
            else:
                if heard_at > last_heard_at:
                    last_heard_at = heard_at
                is_pause = heard_at > self.clock.woke_at and not run.is_being_judged
                if is_pause and now - heard_at > run.longest_pause_s:
                    run.longest_pause_s = now - heard_at
            was_overdue = run.overdue_since is not None
            if now - heard_at >= SUSPECT_S or was_overdue or server.down_at is not None:
                quiet.append(run)
        server.inspect_at = now + CALM_INSPECTION_S if speed.samples and not quiet else now
        server.hear(last_heard_at)
        if has_changed or quiet or now - server.alive_at >= SUSPECT_S:
            self.reserve(now, server)
        if not speed.samples and server.runs:
            oldest = next(iter(server.runs))
            started_at = max(oldest.started_at, self.clock.woke_at)
            first_at = oldest.first_heard_at or started_at
            decode_s = (oldest.last_heard_at or first_at) - first_at
            speed.observe_unfinished(
                now - started_at, first_at - started_at, decode_s, oldest.streamed_chars
            )
        for run in quiet:
            if run.live and not run.is_being_judged:
                self._inspect_silence(now, run)
            elif run.live and run.is_being_checked:
                requests.await_check(self._state, now, run)

    @works_on_step
    def _inspect_silence(self, now: float, run: Run) -> None:
        step, server = run.step, run.host
        silent_s = min(run.silent_s(now), now - self.clock.woke_at)
        patience_s = silence.patience_s(run)
        if server.down_at is None:
            silence.consult_gauges(self._state, now, run)
        if silent_s >= patience_s and not run.is_kept_alive:
            server.note_stall(now, run.task.id)
        step.job.note_progress(run.alive_at)
        if run.overdue_since is not None and not run.is_overdue:
            self._resume(now, run)
            return
        may_go_on = run is run.task.streaming and run.next_stem and silent_s >= patience_s
        if may_go_on and not silence.is_excused(now, run, patience_s):
            continuing.after_silence(self._state, now, run)
        if run is run.task.streaming:
            if silence.breaks_stream(now, run, silent_s):
                self._leave_hung_stream(now, run, f"Its server sent no text for {silent_s:.0f} s.")
            return
        if is_down := server.down_at is not None and not run.is_kept_alive:
            patience_s = SILENCE_S if run.reason == CANARY else 0.0
        elif run.reason == "stalled" and run.last_heard_at is None and len(step.runs) > 1:
            # Two servers are silent on the same prompt, so it is probably just a long one.
            patience_s *= SECOND_PATIENCE
        if not run.is_overdue and (
            silent_s < patience_s or (not is_down and silence.is_excused(now, run, patience_s))
        ):
            return
        if run.is_pulse:
            pulse.await_answer(self._state, self._dispatcher.sides, now, run, patience_s)
        elif step.original is not None:
            self._dispatcher.sides.close(now, run)
        else:
            self._inspect_overdue(now, run, silent_s)

    def _leave_hung_stream(self, now: float, run: Run, cause: str) -> None:
        continuing.after_hang(self._state, now, run, cause)
        if run is run.task.streaming:
            self._dispatcher.end_live_step(now, run.step, "attempts_exhausted", cause)
        else:
            self._dispatcher.route(now, run.step)

    def _inspect_overdue(self, now: float, run: Run, silent_s: float) -> None:
        step, server = run.step, run.host
        if not run.is_overdue:
            run.overdue_since, run.was_overdue = run.silent_since, True
            run.task.obstacle = run.task.obstacle or f"Model {run.model} has fallen silent."
            if now - server.heard_at >= SUSPECT_S and not run.is_kept_alive:
                self._retries.may_have_hung(now, run)
            step.history.avoided[server] = math.inf
        elif silence.is_lost(now, run, silent_s):
            step.history.silences += run is step.runs[0]
            requests.abandon(self._state, now, run)
            self._retries.fell_silent(now, run)
            return
        if any(blame.outruns(now, other, run) for other in step.runs):
            server.outrun_at = now
        is_unattended = step.ticket is None and all(other.is_overdue for other in step.runs)
        if is_unattended and not step.history.is_given_up and copies.grant(self._state, now, step):
            for other in step.runs:
                other.stalled = True
            step.reason = "stalled"
            self._dispatcher.route(now, step)
        elif any(other.stalled for other in step.runs):
            run.stalled = True
        if run.live:
            run.should_move = starting_over.beats_waiting(self._state, now, run, silent_s)
            pulse.take(self._state, self._dispatcher.sides, now, run)

    def _resume(self, now: float, run: Run) -> None:
        """An overdue request is streaming again, so a copy that has got less far is needless."""
        if run.task.streaming not in (None, run):
            # The client is reading a copy by now, however little that has written.
            requests.close(self._state, now, run)
            return
        run.stalled = run.should_move = False
        run.overdue_since = None
        run.choice.model.speed.observe_pause(run.longest_pause_s)
        self._dispatcher.withdraw(run.step)
        for other in run.step.runs[:]:
            is_behind = other.started_at > run.started_at and (
                other.streamed_chars < run.streamed_chars
            )
            if other is not run and (other.last_heard_at is None or is_behind):
                requests.close(self._state, now, other)
