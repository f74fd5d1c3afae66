"""The jobs workload with live chats, whose servers break off and whose executors are lost."""

import asyncio
import contextlib
from types import SimpleNamespace

from msgspec.structs import replace

from keelhaul.config.schema import Model
from keelhaul.jobs.packing import unpack_result
from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Completion, Failure, Fault, Stem
from simulation.agents import read_of
from simulation.checks import require
from simulation.clients import JobWorkload
from simulation.promises import Promises
from simulation.worker import Worker

_TOKENS = 20
_UNABLE = Failure(Fault.UNUSABLE, "It cannot continue.", is_blameless=True, cannot_continue=True)


class ChatPromises(Promises):
    def __init__(self, cluster, retention_s):
        super().__init__(cluster, retention_s)
        # By whole answer: the model that wrote it, and the stem that its last request was given.
        self.answers = {}
        # By first token. No two requests have the same one, unless they go on from the same text.
        self.writers = {}

    def check_output(self, job, record):
        result = unpack_result(record.body)
        (decision,) = (each for each in result.routing if each.outcome == "committed")
        written = job.id, result.model, result.output[: decision.stem_chars]
        holds = self.answers.get(result.output) == written
        require(holds, "an output is one request's text after its stem", job.id)
        self._cluster.counters["continued steps committed"] += bool(decision.stem_chars)


class ChatWorker(Worker):
    """Its servers write token by token. A token is like " 17.3": its request, and its place."""

    models = tuple(
        Model(name, tuple(f"http://{name}{n}" for n in range(9)), slots=2) for name in ("a", "b")
    )

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._followed = set()
        # The real queue goes by the CPU's clock, which no seed repeats.
        self.front.drafts.cpu = SimpleNamespace(take_turn=lambda *_: asyncio.sleep(0))

    def _send(self, attempt):
        promises, stem = self._promises, attempt.stem.text if attempt.stem else ""
        if stem:
            holds = promises.writers[stem.split()[0]] == (attempt.task.id, attempt.model)
            require(holds, "only its own job and model continue a text", attempt.task.id)
            self._cluster.counters["stems from another executor"] += (
                attempt.stem is attempt.task.stem
            )
        self._outputs[attempt], attempt.may_be_continued = "", True
        self.loop.call_later(0.02, self._write, attempt, stem, self._random.getrandbits(48))

    def _follow(self, attempt):
        self._followed.add(attempt)
        if text := self._outputs[attempt]:
            self.executor.drafted(attempt, 0, text)

    def _show(self, attempt, offset, text):
        if attempt in self._followed:
            self.executor.drafted(attempt, offset, text)

    def _stem_of(self, attempt):
        return Stem(self._outputs[attempt], attempt.model)

    def _is_unable(self, attempt, luck):
        return luck < 0.1

    def _write(self, attempt, stem, writer):
        if attempt not in self.executor.attempts:
            return
        now, executor, shown = self.process.now, self.executor, self._outputs[attempt]
        luck = self._random.random() if self._cluster.workload.active else 1.0
        text = shown or stem
        attempt.next_stem = self._stem_of(attempt) if shown and luck < 0.04 else None
        if attempt.is_control:
            executor.finished(now, attempt, Completion("OK", "stop", 1))
        elif stem and not shown and self._is_unable(attempt, luck):
            executor.failed(now, attempt, _UNABLE)
        elif luck < 0.03:
            executor.failed(now, attempt, Failure(Fault.DISCONNECTED, "The stream broke."))
        elif luck < 0.04:
            self.loop.call_later(self._random.uniform(2, 6), self._write, attempt, stem, writer)
        elif (place := len(text.split())) < _TOKENS:
            self._outputs[attempt] = text = f"{text} {writer}.{place}"
            self._promises.writers.setdefault(text.split()[0], (attempt.task.id, attempt.model))
            attempt.first_heard_at, attempt.last_heard_at = attempt.first_heard_at or now, now
            attempt.streamed_chars = len(text)
            self._show(attempt, len(shown), text[len(shown) :])
            self.loop.call_later(
                self._random.uniform(0.01, 0.3), self._write, attempt, stem, writer
            )
        else:
            self._promises.answers[text] = attempt.task.id, attempt.model, stem
            executor.finished(now, attempt, Completion(text, "stop", _TOKENS))
        self.process.settle()


class HandingOverWorker(ChatWorker):
    """Now and then it hands a job over with its text, as in a planned stop."""

    def _write(self, attempt, stem, writer):
        branch, text = attempt.task, self._outputs[attempt]
        is_read = attempt in self.executor.attempts and branch.streaming is attempt
        if is_read and self._cluster.workload.active and self._random.random() < 0.15:
            self._cluster.counters["steps handed over"] += 1
            stems = {branch.step: Stem(text, attempt.model)}
            self.executor.hand_over(self.process.now, branch.run, stems)
            self.process.settle()
        else:
            super()._write(attempt, stem, writer)


class SearchingWorker(ChatWorker):
    """Only one server of each model can continue a text, so most executors hold none that can."""

    def _send(self, attempt):
        if attempt.stem and attempt.stem.search and not self._is_unable(attempt, 1.0):
            self._cluster.counters["searches that found a server"] += 1
        super()._send(attempt)

    def _is_unable(self, attempt, luck):
        return not attempt.server.endswith("4")


class ChatWorkload(JobWorkload):
    make_promises = ChatPromises
    retentions_s = (1000.0,)

    def __init__(self, cluster):
        super().__init__(cluster)
        self._kinds = {self._chat: 1}

    def attach(self, process):
        return ChatWorker(process, self._promises, self._retention_s)

    def _new_request(self):
        return replace(super()._new_request(), steps=(StepRequest(),), timeout_s=900.0, live=True)

    async def _chat(self, front, wait_s):
        """Each job has one client, and only a few are open at once."""
        jobs = self._promises.jobs
        if sum(not job.ended for job in jobs.values()) < 6:
            self._keyed.clear()
            await self._submit(front, wait_s)
            self._read_later(self._read_text(front, jobs[self._acknowledged[-1]]))

    def _read_later(self, reading):
        self._unanswered += 1
        asyncio.create_task(reading).add_done_callback(self._answered)

    async def _read_text(self, front, job):
        counters, sent = self._cluster.counters, ""
        with contextlib.closing(front.drafts.watch(read_of(job))) as watcher:
            while not job.ended:
                try:
                    async with asyncio.timeout(0.5):
                        draft = await watcher.next()
                except TimeoutError:
                    continue
                require(
                    draft.offset in (0, len(sent)), "live text has no gap and no repeat", job.id
                )
                if not (draft.offset or _goes_on(draft.text, sent)):
                    counters["chats superseded"] += 1
                    return
                sent = sent[: draft.offset] + draft.text
        if job.outputs and sent:
            counters["chats whole" if _goes_on(job.outputs[0], sent) else "chats superseded"] += 1


class HandingOverWorkload(ChatWorkload):
    def attach(self, process):
        return HandingOverWorker(process, self._promises, self._retention_s)


class SearchingWorkload(ChatWorkload):
    def attach(self, process):
        return SearchingWorker(process, self._promises, self._retention_s)


def _goes_on(text, sent):
    """False if the step has started again, which a client is told of. Nothing else may differ."""
    if sent and text.split()[0] != sent.split()[0]:
        return False
    require(
        text.startswith(sent), "a continued text holds all that its client was sent", text, sent
    )
    return True
