"""Drives a router on a virtual clock against servers whose behaviour a test sets by hand."""

import itertools
from collections import Counter
from dataclasses import dataclass, field

from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing import create_router
from keelhaul.routing.interface import (
    TICK_S,
    Close,
    Commit,
    Completion,
    Fail,
    Failure,
    Fault,
    Move,
    Probe,
    Send,
    SpendRetry,
    Task,
)


@dataclass
class ScriptedServer:
    model: Model
    tokens_per_s: float = 100.0
    prefill_s: float = 0.1
    chars_per_token: float = 4.0
    chunk_tokens: int = 1
    # Set to refuse every request with it.
    fault: Fault | Failure | None = None
    dead: bool = False
    hung: bool = False
    # Answers probes but generates nothing.
    stuck: bool = False
    ignores_probes: bool = False
    # Refuses new connections and finishes its streams, as in a graceful shutdown.
    closing: bool = False
    streams: dict = field(default_factory=dict)


@dataclass
class Stream:
    tokens: int
    prompt_tokens: int
    worked_s: float = 0.0


def models(servers=2, slots=4, names=("small", "large"), contexts=None):
    return [
        Model(
            name,
            tuple(f"{name}-{n}" for n in range(servers)),
            slots=slots,
            context_tokens=contexts[rank] if contexts else 32_768,
        )
        for rank, name in enumerate(names)
    ]


class ScriptedPool:
    def __init__(self, pool=None, seed=1, router=None):
        self.models = pool or models()
        self.router = router or create_router(seed)
        self.now = 100.0
        self.servers = {url: ScriptedServer(m) for m in self.models for url in m.servers}
        self.length = lambda attempt: 100
        self.score = lambda attempt: None
        self.text = lambda attempt: None
        self.fault = lambda attempt: None
        # Set to a dict to keep the outputs of steps with a format until the test has checked them.
        self.checking = None
        self.sent, self.closed, self.probes = [], [], []
        self.completed, self.failures, self.refusals = [], {}, []
        self.spent = Counter()
        self.ended_at, self.messages = {}, {}
        self.moved = {}
        self._probes_due = []
        self._ids = itertools.count()
        self.router.hold(self.now, self.models, {u: s.model.slots for u, s in self.servers.items()})

    def submit(self, steps=1, text="Add two and two.", step=None, **fields):
        request = JobRequest(text, (step or StepRequest("Do it."),) * steps, **fields)
        task = Task(f"job_{next(self._ids)}", request, self.now)
        refusal = self.router.admit(self.now, task)
        if refusal is not None:
            self.refusals.append((task, refusal))
            return None
        self.router.advance(self.now, task)
        self.perform()
        return task

    def run(self, seconds, jobs_per_s=0.0, **job):
        owed = 0.0
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            owed += jobs_per_s * TICK_S
            while owed >= 1:
                owed -= 1
                self.submit(**job)
            for server in self.servers.values():
                for attempt, stream in list(server.streams.items()):
                    if attempt in server.streams:
                        self._stream(server, attempt, stream)
            for due in [due for due in self._probes_due if due[0] <= self.now]:
                self._probes_due.remove(due)
                self.router.probed(self.now, *due[1:])
            self.router.tick(self.now)
            self.perform()

    def load(self, url):
        return next(load for load in self.router.server_loads(self.now) if load.url == url)

    def is_idle(self):
        loads = self.router.server_loads(self.now)
        held = any(load.running or load.reserved_tokens for load in loads)
        return not held and not any(server.streams for server in self.servers.values())

    def break_off(self, attempt):
        del self.servers[attempt.server].streams[attempt]
        self.router.failed(self.now, attempt, Failure(Fault.DISCONNECTED, "reset"))

    def perform(self):
        while actions := self.router.take_actions():
            for action in actions:
                self._perform(action)

    def _perform(self, action):
        match action:
            case Send(attempt):
                self._send(attempt)
            case Close(attempt):
                self.closed.append(attempt)
                self.servers[attempt.server].streams.pop(attempt, None)
            case Commit(task, result):
                task.commit(result)
                if len(task.results) == len(task.request.steps):
                    self.completed.append(task)
                    self.ended_at[task] = self.now
                self.router.advance(self.now, task)
            case Fail(task, code, message):
                self.failures[task], self.messages[task] = code, message
                self.ended_at[task] = self.now
            case Move(task, stem):
                self.moved[task] = stem
            case SpendRetry(task, has_failed):
                self.spent[task] += has_failed
            case Probe(_, url):
                server = self.servers[url]
                self.probes.append((self.now, url))
                silent = server.hung or server.ignores_probes
                is_shut = server.dead or server.closing
                self._probes_due.append((self.now + 2 * silent, url, not (silent or is_shut)))

    def _send(self, attempt):
        server, task = self.servers[attempt.server], attempt.task
        self.sent.append(attempt)
        assert len(server.streams) < server.model.slots
        chars = len(task.request.input) + sum(len(result.output) for result in task.results)
        prompt_tokens = int(chars / server.chars_per_token) + 10
        is_shut = server.dead or server.closing
        fault = Fault.UNREACHABLE if is_shut else server.fault or self.fault(attempt)
        if prompt_tokens + attempt.max_tokens > server.model.context_tokens:
            fault = fault or Fault.CONTEXT
        if fault:
            failure = fault if isinstance(fault, Failure) else Failure(fault, "no")
            self.router.failed(self.now, attempt, failure)
        else:
            server.streams[attempt] = Stream(self.length(attempt), prompt_tokens)

    def _stream(self, server, attempt, stream):
        if server.dead:
            self.break_off(attempt)
        elif not (server.hung or server.stuck):
            stream.worked_s += TICK_S
            tokens = int((stream.worked_s - server.prefill_s) * server.tokens_per_s)
            tokens = min(tokens - tokens % server.chunk_tokens, stream.tokens, attempt.max_tokens)
            if 4 * tokens > attempt.streamed_chars:
                attempt.streamed_chars = 4 * tokens
                attempt.first_heard_at = attempt.first_heard_at or self.now
                attempt.last_heard_at = self.now
                if attempt.task.is_live and not attempt.is_side:
                    attempt.task.streaming = attempt.task.streaming or attempt
            if tokens == min(stream.tokens, attempt.max_tokens):
                del server.streams[attempt]
                reason = "stop" if tokens == stream.tokens else "length"
                text, score = self.text(attempt) or "word" * tokens, self.score(attempt)
                completion = Completion(text, reason, tokens, stream.prompt_tokens, score)
                step = attempt.task.request.steps[-1]
                if self.checking is not None and step.response_format is not None:
                    attempt.is_being_judged = attempt.is_being_checked = True
                    self.checking[attempt] = completion
                else:
                    self.router.finished(self.now, attempt, completion)
        self.perform()
