"""Plays the node, the clients and the model servers for one router, on a virtual clock.

The router is told only what a real one could see: requests, streams and replies.
"""

import enum
import heapq
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from typing import Any

from keelhaul.config.schema import with_adapters_filled_in
from keelhaul.routing.interface import (
    TICK_S,
    Attempt,
    Close,
    Commit,
    Completion,
    Fail,
    Failure,
    Fault,
    Gauges,
    Probe,
    ReadGauges,
    Router,
    Send,
    Task,
)
from keelhaul.sim.kv import KEEP_ALIVE_S, Request, Scheduler
from keelhaul.sim.world.truth import Outcome
from keelhaul_bench.agents import traffic
from keelhaul_bench.agents.conversations import Conversation, distinct_text, tool_call
from keelhaul_bench.agents.prompts import Tokenizer
from keelhaul_bench.agents.schedule import Arrival
from keelhaul_bench.agents.worlds import CONTEXT_TOKENS, AgentWorld, Fleet
from keelhaul_bench.routing.arrivals import Fate
from keelhaul_bench.routing.engine import COMMIT_S, NETWORK_S

# How often a client repeats a conversation's call that was refused or failed, as the SDKs do.
CLIENT_RETRIES = 2
# Between its first token and its end, a stream's progress is this many ticks old at most.
_TICKS_PER_READ = 4
_CONTROL_PROMPT = [(0, 20)]


class TimeOuts(enum.Enum):
    """From when the node counts a call's default time-out."""

    FROM_PROGRESS = enum.auto()
    # As up to 0.7.0.
    FROM_ACCEPTANCE = enum.auto()
    # A rival rule has no node.
    NONE = enum.auto()


@dataclass(eq=False)
class Server:
    url: str
    fleet: Fleet
    model_index: int
    scheduler: Scheduler
    streams: dict[Request, "Stream"] = field(default_factory=dict)
    # The earliest time for which it has an event.
    wakes_at: float = float("inf")


@dataclass(slots=True, eq=False)
class Client:
    arrival: Arrival
    conversation: Conversation
    # The work's lives at its start, and after each committed step.
    history: list[int]
    task: Task | None = None
    retries: int = 0
    has_heard: bool = False
    # When the client first sent its present call.
    asked_at: float = 0.0
    # When that call last had a token, a keep-alive or a commit.
    progressed_at: float = 0.0
    tries: Counter[tuple[int, int]] = field(default_factory=Counter)
    # What each output for the current step stands for, and the server that wrote it.
    drafts: dict[str, tuple[Outcome, Server]] = field(default_factory=dict)
    last_server: Server | None = None


@dataclass(slots=True, eq=False)
class Stream:
    client: Client
    attempt: Attempt
    server: Server
    request: Request
    # The place in the work's steps.
    step: int
    outcome: Outcome
    # The tokens that have been sent, and the reasoning that never is.
    sent_tokens: int
    hidden_tokens: int


class Engine:
    def __init__(
        self, world: AgentWorld, arrivals: list[Arrival], router: Router, time_outs: TimeOuts
    ) -> None:
        self.world, self.arrivals, self.router, self.now = world, arrivals, router, 0.0
        self.servers = {
            url: Server(url, fleet, index, Scheduler(fleet.hardware))
            for index, fleet in enumerate(world.fleets)
            for url in fleet.urls
        }
        # These count only for work that is measured. Tokens are of the requests that were answered.
        self.attempts = self.prompt_tokens = self.cached_tokens = 0
        self.steps_by_model = [0] * len(world.fleets)
        # Steps after the first, and those of them that ran on another server than the one before.
        self.later_steps = self.moved_steps = 0
        self._time_outs = time_outs
        self._tokenizer = Tokenizer(world.habits.chars_per_token)
        self._events: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._order = count()
        self._open: dict[Attempt, Stream] = {}
        # By job id: the call's client, and the place of its first step in the work's steps.
        self._calls: dict[str, tuple[Client, int]] = {}
        self._unsettled = sum(arrival.is_measured for arrival in arrivals)

    def run(self) -> None:
        """Until all measured work has ended or passed its deadline."""
        urls = {fleet.name: fleet.urls for fleet in self.world.fleets}
        models = with_adapters_filled_in(self.world.models(urls))
        self.router.hold(0.0, models, {url: m.slots for m in models for url in m.servers})
        for arrival in self.arrivals:
            self.at(arrival.at_s, self._arrive, arrival)
        self.at(TICK_S, self._tick, 1)
        while self._unsettled:
            self.now, _, handle, arguments = heapq.heappop(self._events)
            handle(*arguments)
            self._perform()

    def at(self, when: float, handle: Callable[..., None], *arguments: Any) -> None:
        heapq.heappush(self._events, (when, next(self._order), handle, arguments))

    def _perform(self) -> None:
        for action in self.router.take_actions():
            if isinstance(action, Send):
                self._send(action.attempt)
            elif isinstance(action, Commit):
                self.at(self.now + COMMIT_S, self._commit, action)
            elif isinstance(action, Close):
                self._remove(action.attempt)
            elif isinstance(action, Probe):
                self.at(self.now + NETWORK_S, self._probe, action.server)
            elif isinstance(action, ReadGauges):
                self.at(self.now + NETWORK_S, self._read_gauges, self.servers[action.server])
            elif isinstance(action, Fail):
                self._call_failed(self._calls[action.task.id][0], Fate.FAILED)

    # Clients

    def _arrive(self, arrival: Arrival) -> None:
        work, chars_per_token = arrival.work, self.world.habits.chars_per_token
        conversation = Conversation(arrival.name, work, chars_per_token)
        client = Client(arrival, conversation, [self.world.base.lives], asked_at=self.now)
        self.at(self.now + work.deadline_s, self._settle, arrival, Fate.LATE)
        self.at(self.now + traffic.PATIENCE * work.deadline_s, self._hang_up, client)
        self._call(client)

    def _call(self, client: Client) -> None:
        arrival, conversation = client.arrival, client.conversation
        if (elapsed_s := self.now - arrival.at_s) >= traffic.PATIENCE * arrival.work.deadline_s:
            return
        task = Task(f"job_{len(self._calls)}", conversation.request(elapsed_s), self.now)
        self._calls[task.id] = client, conversation.turn
        if refusal := self.router.admit(self.now, task):
            self._call_failed(client, Fate.REFUSED, refusal.retry_after_s)
            return
        client.task, client.progressed_at = task, self.now
        self.at(self.now + COMMIT_S, self._begin, client, task)
        if self._time_outs is not TimeOuts.NONE:
            self._time_out(client, task)

    def _begin(self, client: Client, task: Task) -> None:
        if client.task is task:
            self.router.advance(self.now, task)

    def _call_failed(self, client: Client, fate: Fate, wait_s: float = 1.0) -> None:
        """Work that has not begun is given up at once, so a refusal at the door is a miss."""
        client.task = None
        client.drafts.clear()
        if client.conversation.turn and client.retries < CLIENT_RETRIES:
            client.retries += 1
            self.at(self.now + wait_s, self._call, client)
        else:
            self._settle(client.arrival, fate)

    def _commit(self, commit: Commit) -> None:
        task, (client, _) = commit.task, self._calls[commit.task.id]
        if client.task is not task:
            return
        # A KeyError means that the router committed a text that no attempt at this step gave.
        outcome, server = client.drafts[commit.result.output]
        client.history.append(outcome.lives)
        client.drafts.clear()
        if client.arrival.is_measured:
            self.steps_by_model[server.model_index] += 1
            self.later_steps += client.last_server is not None
            self.moved_steps += client.last_server not in (None, server)
        client.last_server, client.progressed_at = server, self.now
        task.commit(commit.result)
        self.router.advance(self.now, task)
        if task.progress.is_complete:
            client.task = None
            self._call_answered(client, commit)

    def _call_answered(self, client: Client, commit: Commit) -> None:
        arrival, done = client.arrival, len(client.history) - 1
        if done == len(arrival.work.steps):
            arrival.took_s = self.now - arrival.at_s
            self._settle(arrival, Fate.HIT if client.history[-1] else Fate.WRONG)
            return
        client.conversation.add_reply(commit.result)
        client.retries, client.has_heard = 0, False
        client.asked_at = self.now + arrival.work.steps[done].pause_s
        self.at(client.asked_at, self._call, client)

    def _time_out(self, client: Client, task: Task) -> None:
        """Fails the call if its time is up, or else looks again when it will be."""
        if client.task is not task:
            return
        timeout_s = task.request.time_limits_s[0]
        due_at = task.accepted_at + timeout_s
        if self._time_outs is TimeOuts.FROM_PROGRESS:
            due_at = min(
                client.progressed_at + timeout_s, task.accepted_at + task.request.longest_s
            )
        if self.now < due_at:
            self.at(due_at, self._time_out, client, task)
        else:
            self.router.drop(self.now, task)
            self._call_failed(client, Fate.FAILED)

    def _hang_up(self, client: Client) -> None:
        if (task := client.task) is not None:
            client.task = None
            self.router.drop(self.now, task)

    def _settle(self, arrival: Arrival, fate: Fate) -> None:
        if arrival.fate is None:
            arrival.fate = fate
            self._unsettled -= arrival.is_measured

    # Requests

    def _send(self, attempt: Attempt) -> None:
        server, (client, first) = self.servers[attempt.server], self._calls[attempt.task.id]
        step, model = first + len(attempt.inputs.earlier), server.model_index
        nth, lives = client.tries[step, model], client.history[step]
        client.tries[step, model] += 1
        self.attempts += client.arrival.is_measured
        work, base = client.arrival.work, self.world.base
        outcome = work.ask(step).attempt(base, work.truth, model, lives, nth, attempt.max_tokens)
        adapter = attempt.model if attempt.model in server.fleet.adapters else None
        prompt = self._tokenizer.segments(attempt.inputs, adapter)
        if attempt.is_control:
            prompt, outcome.reasoning_tokens = _CONTROL_PROMPT, 0
        request = Request(prompt, outcome.tokens, outcome.reasoning_tokens, adapter)
        hidden = request.reasoning_tokens if server.fleet.hides_reasoning else 0
        stream = Stream(client, attempt, server, request, step, outcome, 0, hidden)
        self._open[attempt] = server.streams[request] = stream
        if request.prompt_tokens + attempt.max_tokens > CONTEXT_TOKENS:
            self.at(self.now + NETWORK_S, self._turn_away, stream)
        else:
            if hasattr(attempt, "replied_at"):
                attempt.replied_at = self.now
            server.scheduler.add(self.now, request)
            self._set_alarm(server)

    def _turn_away(self, stream: Stream) -> None:
        if stream.attempt in self._open:
            self._remove(stream.attempt)
            failure = Failure(
                Fault.CONTEXT,
                "the prompt and max_tokens exceed the context",
                status=400,
                context_tokens=CONTEXT_TOKENS,
                prompt_tokens=stream.request.prompt_tokens,
            )
            self.router.failed(self.now, stream.attempt, failure)

    def _remove(self, attempt: Attempt) -> None:
        if stream := self._open.pop(attempt, None):
            del stream.server.streams[stream.request]
            stream.server.scheduler.remove(self.now, stream.request)
            self._set_alarm(stream.server)

    def _set_alarm(self, server: Server) -> None:
        if (when := server.scheduler.next_event_at) < server.wakes_at:
            server.wakes_at = when
            self.at(when, self._wake, server, when)

    def _wake(self, server: Server, when: float) -> None:
        if when == server.wakes_at:
            server.wakes_at = float("inf")
            self._advance(server)

    def _advance(self, server: Server) -> None:
        for request in server.scheduler.advance(self.now):
            if stream := server.streams.get(request):
                self._read(stream)
                if request.is_done:
                    self._finish(stream)
                    self._perform()
        self._set_alarm(server)

    def _read(self, stream: Stream) -> None:
        """Show an attempt's progress, as the reader of a real stream would."""
        written = stream.server.scheduler.written(stream.request)
        if (tokens := written - stream.hidden_tokens) <= stream.sent_tokens:
            self._keep_alive(stream)
            return
        attempt, client, stream.sent_tokens = stream.attempt, stream.client, tokens
        attempt.streamed_chars = int(tokens * self.world.habits.chars_per_token)
        attempt.last_heard_at = self.now
        self._note_progress(stream)
        if attempt.first_heard_at is None:
            attempt.first_heard_at = self.now
        if attempt.task.request.live and not (attempt.is_side or attempt.is_control):
            if not client.has_heard:
                client.has_heard = True
                client.arrival.first_tokens_s.append(self.now - client.asked_at)
            if attempt.task.streaming is None and written > stream.request.reasoning_tokens:
                attempt.task.streaming = attempt

    def _keep_alive(self, stream: Stream) -> None:
        attempt = stream.attempt
        # The attempts of 0.7.0 have no such field.
        if stream.server.fleet.sends_keep_alives and hasattr(attempt, "kept_alive_at"):
            quiet_s = self.now - (attempt.kept_alive_at or attempt.started_at)
            if min(quiet_s, attempt.silent_s(self.now)) >= KEEP_ALIVE_S:
                attempt.kept_alive_at = self.now
                self._note_progress(stream)

    def _note_progress(self, stream: Stream) -> None:
        if not stream.attempt.is_side:
            stream.client.progressed_at = self.now

    def _finish(self, stream: Stream) -> None:
        attempt, client, request = stream.attempt, stream.client, stream.request
        outcome, work, serial = stream.outcome, client.arrival.work, next(self._order)
        self._remove(attempt)
        chars = (outcome.tokens - request.reasoning_tokens) * self.world.habits.chars_per_token
        text = distinct_text(f"{serial:x}", chars, serial)
        if stream.step == len(client.history) - 1:
            client.drafts[text] = outcome, stream.server
        if client.arrival.is_measured:
            self.prompt_tokens += request.prompt_tokens
            self.cached_tokens += request.cached_tokens
        calls = outcome.finish_reason == "stop" and work.ask(stream.step).calls_tool
        completion = Completion(
            text,
            "tool_calls" if calls else outcome.finish_reason,
            outcome.tokens,
            request.prompt_tokens,
            outcome.score,
            cached_tokens=request.cached_tokens,
            tool_calls=(tool_call(f"call_{serial:x}"),) if calls else None,
            reasoning_tokens=request.reasoning_tokens,
        )
        self.router.finished(self.now, attempt, completion)

    def _probe(self, url: str) -> None:
        self.router.probed(self.now, url, True)

    def _read_gauges(self, server: Server) -> None:
        self._advance(server)
        scheduler, hardware, gauges = server.scheduler, server.fleet.hardware, Gauges()
        if server.fleet.publishes:
            gauges = Gauges(
                kv_tokens=hardware.kv_tokens,
                running=len(scheduler.running),
                waiting=len(scheduler.waiting),
                progress=scheduler.prompt_tokens + int(scheduler.generated_tokens),
                adapter_slots=hardware.adapter_slots if server.fleet.adapters else None,
            )
        self.router.gauged(self.now, server.url, gauges)

    # Time

    def _tick(self, number: int) -> None:
        if number % _TICKS_PER_READ == 0:
            for server in self.servers.values():
                if server.streams:
                    self._advance(server)
                    for stream in server.streams.values():
                        self._read(stream)
        self.router.tick(self.now)
        self.at((number + 1) * TICK_S, self._tick, number + 1)
