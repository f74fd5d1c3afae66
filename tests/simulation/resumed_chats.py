"""Live chats whose models reason first, and whose clients resume when their own machine dies."""

import asyncio
import contextlib

from msgspec.msgpack import encode

from keelhaul.api.chat_reply import Place
from keelhaul.api.narration import Narrator
from keelhaul.gateway.sending.text_copies import keep_copies
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.transcript import MARK, TranscriptReader
from keelhaul.leader.drafts import Addressee, Drafts
from keelhaul.routing.interface import Stem
from simulation.agents import read_of
from simulation.chats import ChatWorker, ChatWorkload
from simulation.checks import require

_THOUGHTS = 3
_SOUND_S = 1.5


def _reasoning_of(writer):
    return "".join(f" {writer}?{place}" for place in range(_THOUGHTS))


class ThinkingWorker(ChatWorker):
    """Text for a client on its executor's machine goes by way of another, as in `Uplink`."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._addressee = Addressee(self._name, 0, self._name, needs_copy=True)
        # By attempt: the part of its transcript before its text, so far.
        self._thoughts = {}

    def _send(self, attempt):
        if (stem := attempt.stem) is not None:
            holds = stem.reasoning == _reasoning_of(stem.text.split(".")[0].strip())
            require(holds, "a text is continued after its own reasoning", attempt.task.id)
            is_unread = attempt.task.id in self._cluster.workload.cut_off
            self._cluster.counters["stems from a copy"] += is_unread and stem is attempt.task.stem
        self._thoughts[attempt], attempt.is_thinking = "", True
        super()._send(attempt)

    def _write(self, attempt, stem, writer):
        thoughts = self._thoughts[attempt]
        whole = MARK + (attempt.stem.reasoning if stem else _reasoning_of(writer))
        if stem or thoughts.startswith(whole) or attempt not in self.executor.attempts:
            super()._write(attempt, stem, writer)
            return
        self._thoughts[attempt] = whole[: len(thoughts) + len(whole) // _THOUGHTS + 1]
        if attempt in self._followed:
            self.executor.drafted(attempt, len(thoughts), self._thoughts[attempt][len(thoughts) :])
        self.loop.call_later(self._random.uniform(0.01, 0.3), self._write, attempt, stem, writer)
        self.process.settle()

    def _follow(self, attempt):
        self._followed.add(attempt)
        if transcript := self._thoughts[attempt] + self._outputs[attempt]:
            self.executor.drafted(attempt, 0, transcript)

    def _show(self, attempt, offset, text):
        self._cluster.workload.written.add(self._outputs[attempt])
        if offset:
            offset += len(self._thoughts[attempt])
        else:
            offset, attempt.is_thinking = len(self._thoughts[attempt]), False
            reasoning = attempt.stem.reasoning if attempt.stem else self._thoughts[attempt][1:]
            self._thoughts[attempt] = MARK + reasoning + MARK
            text = self._thoughts[attempt][offset:] + text
        super()._show(attempt, offset, text)

    def _stem_of(self, attempt):
        reasoning, text = TranscriptReader().split(self._thoughts[attempt] + self._outputs[attempt])
        return Stem(text, attempt.model, reasoning=reasoning)

    def _send_drafts(self, drafts):
        others = [self.executor.attachments[0].node or self._name, *self._outgoing]
        ends = [self._outgoing[int(node)] for node in others if int(node) in self._outgoing]
        sound = [end for end in ends if end.silent_s < _SOUND_S]
        if drafts.to.needs_copy and drafts.to.machine == self._name and sound:
            drafts.is_for_copy = True
            sound[0].write(encode(drafts))
        else:
            super()._send_drafts(drafts)

    def received(self, end, message):
        if isinstance(message, Drafts) and message.is_for_copy and not end.dialled:
            self._cluster.counters["copies of text"] += bool(message.jobs)
            with self.loop.running():
                keep_copies(self.front.drafts, message)
            end.write(encode(message))
            self.process.settle()
        else:
            super().received(end, message)


class _Client:
    """Reads the bare text, and a cursor after each piece of it."""

    streams_reasoning, text = False, staticmethod(str.encode)

    def __init__(self, job):
        self.job, self.place = job, Place()
        self.sent, self.cursor = "", "start"

    def read(self, events):
        text, _, cursor = events.decode().partition(": at ")
        self.sent, self.cursor = self.sent + text, cursor.strip() or self.cursor


class ResumingWorkload(ChatWorkload):
    """A copy may lag a client that is out of reach, so the API's own `Narrator` must notice."""

    def __init__(self, cluster):
        super().__init__(cluster)
        # By job: each client whose machine has died, until it resumes.
        self.cut_off = {}
        # Every text that some request has had, its stem included.
        self.written = {""}

    def attach(self, process):
        return ThinkingWorker(process, self._promises, self._retention_s)

    async def _chat(self, front, wait_s):
        if self.cut_off and self._random.random() < 0.2:
            self._read_later(self._narrate(front, self.cut_off.popitem()[1]))
        else:
            await super()._chat(front, wait_s)

    def _kill_both_now_and_then(self, front, client):
        """The storm seldom kills a machine just when it has both a client and its step."""
        cluster = self._cluster
        (process,) = (each for each in cluster.running() if each.application.front is front)
        has_both = any(
            run.id == client.job.id for run in process.application.executor.runs.values()
        )
        if has_both and client.sent and self._random.random() < 0.1:
            cluster.timeline.after(0, cluster.storm.crash_alone, process)

    async def _read_text(self, front, job):
        await self._narrate(front, _Client(job))

    async def _narrate(self, front, client):
        counters, job, is_resumed = self._cluster.counters, client.job, bool(client.sent)
        narrator = Narrator(job.id, client, client.cursor)
        try:
            with contextlib.closing(front.drafts.watch(read_of(job), is_resumable=True)) as watcher:
                while not job.ended:
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(0.5):
                            draft = await watcher.next()
                        if not draft.offset:
                            narrator.begin_attempt()
                        client.read(narrator.add(draft.text))
                        holds = client.sent in self.written
                        require(holds, "a client is sent no spliced text", job.id, client.sent)
                        self._kill_both_now_and_then(front, client)
        except asyncio.CancelledError:
            self.cut_off[job.id] = client
            raise
        except Problem:
            counters["chats superseded"] += 1
            return
        if job.outputs and client.sent:
            is_whole = job.outputs[0].startswith(client.sent)
            counters["chats whole" if is_whole else "chats superseded"] += 1
            counters["chats resumed"] += is_whole and is_resumed
