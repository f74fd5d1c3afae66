"""One job from a client's side: submit it, wait for its end and grade it."""

import asyncio
import itertools
import random
import re
import time
import uuid
from collections.abc import Awaitable, Callable
from contextlib import nullcontext
from functools import partial
from typing import TypeVar

import aiohttp
import msgspec
from msgspec.structs import replace

from keelhaul.jobs.request import JobRequest
from keelhaul.sim.load.agents import Agents
from keelhaul.sim.load.chat import SeenChat, chat_body
from keelhaul.sim.load.feed import Feed
from keelhaul.sim.load.ledger import Event, Ledger
from keelhaul.sim.load.nodes import NodeLink, Nodes
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.load.verdict import SeenError, SeenJob, SeenStep, decode_job, grade_job
from keelhaul.sim.servers.record import digest
from keelhaul.sim.world import Grade
from keelhaul.sim.world.images import as_read

# A node answers within 10 s plus the request's own wait.
_SUBMIT_TIMEOUT = aiohttp.ClientTimeout(total=12)
_POLL_TIMEOUT = aiohttp.ClientTimeout(total=72)
_POLL_QUERY = "?wait=60"
_CHATS = "/v1/chat/completions"
_EVENTS_TIMEOUT = aiohttp.ClientTimeout(connect=12, sock_read=72)
_SUBMIT_PATIENCE_S = 60.0
# Causes are counted by their text, so it gives a wait only as one of these ranges.
_WAITS_S = 1, 3, 12, 30
_BATCH_AT_ONCE = 64
_READ_AGAIN_S = 20.0
NEVER_SENT = "unanswered: never sent, since the generator fell behind"

_Seen = TypeVar("_Seen", SeenJob, SeenChat)


class _Problem(msgspec.Struct):
    code: str = ""
    detail: str = ""


class _Refused(Exception):
    def __init__(self, status: int, body: bytes) -> None:
        try:
            problem = msgspec.json.decode(body, type=_Problem)
        except msgspec.DecodeError:
            problem = _Problem()
        self.status, self.code, self.detail = status, problem.code, problem.detail
        super().__init__(f"{status} {self.code}")


_SETBACKS = (_Refused, aiohttp.ClientError, TimeoutError, msgspec.DecodeError)


class Customer:
    def __init__(
        self,
        plan: LoadPlan,
        nodes: Nodes,
        ledger: Ledger,
        started_at: float,
        feed: Feed | None = None,
        agents: Agents | None = None,
    ) -> None:
        self._agents, self._read_again_share = agents, plan.read_again
        self._keyed_chats, self._lists_chats = plan.keyed_chats, plan.lists_chats
        self._read_again_s = _READ_AGAIN_S / plan.speed
        self._feed, self._labelled, self._is_patient = feed, plan.labelled, plan.background
        # A batch is submitted a few jobs at a time, however far that falls behind its rate.
        self._submitting = asyncio.Semaphore(_BATCH_AT_ONCE) if plan.background else nullcontext()
        self._world, self._waiters, self._sticky = plan.world(), plan.waiters, plan.sticky
        self._nodes, self._ledger, self._started_at = nodes, ledger, started_at
        self._model_ids = dict(plan.model_ids)
        self._urls = [url.rstrip("/") for url in plan.urls]
        self._limit_s = plan.duration_s + plan.drain_s
        self._read = self._read_events if plan.follow == "events" else self._poll

    async def offer(self, request: JobRequest, due_s: float) -> None:
        """When cancelled, notes the job as unanswered or unfinished."""
        if self._agents is not None:
            await self._take_turn(self._agents, replace(request, deadline_s=None), due_s)
            return
        self._note(Event.OFFERED, due_s)
        if request.live and request.session is None:
            if chat := await self._chat(chat_body(request), request, due_s):
                self._grade(request, ended_chat := chat.as_job(self._world), due_s)
                await self._read_again(ended_chat)
            return
        event, node, is_sent = Event.UNANSWERED, None, False
        if self._feed is not None:
            request = replace(request, tags=(self._feed.tag,))
        try:
            async with self._submitting:
                is_sent = True
                event, job, node = await self._submit_job(request, [])
        finally:
            if not is_sent:
                self._ledger.notes.count(NEVER_SENT)
            self._ledger.add(
                event,
                due_s,
                self._since(due_s),
                job=int(digest(request.input), 16),
                deadline_s=request.deadline_s,
                node=self._number(node),
            )
        if job is None:
            return
        request = as_read(request)
        try:
            ended = await self._end_of(job, node, request, due_s)
            if ended is not None and request.session is not None:
                ended = await self._finish_session(request, ended, due_s)
        except asyncio.CancelledError:
            self._note(Event.UNFINISHED, due_s)
            self._ledger.notes.unfinished.append(job.id)
            raise
        if ended is not None:
            is_right = self._grade(request, ended, due_s)
            self._ledger.notes.count_in_trial(ended.trial, ended=1, right=is_right)
            if random.random() < self._labelled:
                await self._label(ended, is_right)
            await self._read_again(ended)

    async def _take_turn(self, agents: Agents, request: JobRequest, due_s: float) -> None:
        if (agent := agents.next(request)) is None:
            self._ledger.notes.count("not offered: every agent was waiting for an answer")
            return
        self._note(Event.OFFERED, due_s)
        if (chat := await self._chat(agent.body(), request, due_s)) is None:
            agents.give_back(agent, None)
            return
        job, grade = chat.as_job(self._world), agent.grade(self._world, chat)
        self._note_end(request, job, grade, due_s)
        if grade.right:
            self._ledger.notes.prompt_chars += agent.prompt_chars
            self._ledger.notes.repeated_chars += agent.repeated_chars
        agents.give_back(agent, chat if grade.right else None)
        await self._read_again(job)

    async def _read_again(self, job: SeenJob) -> None:
        """A failure is always read again, since a stream may fail while its job goes on."""
        share = self._read_again_share
        if not (share and job.id and (job.error or random.random() < share)):
            return
        await asyncio.sleep(self._read_again_s)
        again, _ = await self._await_end(job.id, None)
        if again is None or (job.error is None and again.output != job.output):
            what = "was then not found" if again is None else "then had another output"
            self._ledger.notes.tell(f"{job.id} ended, and {what}")
            self._ledger.notes.count(f"read again: {what}")
        else:
            self._ledger.notes.count("read again: it was kept")

    async def _submit_job(
        self, request: JobRequest, done: list[SeenStep]
    ) -> tuple[Event, SeenJob | None, NodeLink | None]:
        """Of a session, only the step after these, with the prompt that a whole job would give."""
        headers, call = {}, ""
        if request.session is not None:
            call = "later" if done else "first"
            headers["Keelhaul-Session"] = request.session.id
            if request.deadline_s is not None:
                headers["Keelhaul-Deadline"] = f"{request.deadline_s:.3f}"
            text = "\n\n".join([request.input, *[step.output for step in done]])
            steps = (request.steps[len(done)],)
            request = replace(request, input=text, steps=steps, deadline_s=None, session=None)
        if request.live:
            return await self._stream_call(request, call, headers)
        body = msgspec.json.encode(request)
        return await self._submit("/v1/jobs", body, _SUBMIT_TIMEOUT, _read_job, call, **headers)

    async def _stream_call(
        self, request: JobRequest, call: str, headers: dict[str, str]
    ) -> tuple[Event, SeenJob | None, NodeLink | None]:
        """A session's call as a live chat. It counts as acknowledged only once it has ended."""
        headers["Keelhaul-Step"] = request.steps[0].kind
        if request.workflow:
            headers["Keelhaul-Workflow"] = request.workflow
        body = chat_body(request)
        event, chat, node = await self._submit(
            _CHATS, body, _EVENTS_TIMEOUT, lambda r: SeenChat().read(r), call, **headers
        )
        return (
            event,
            replace(chat.as_job(self._world), created_at=time.time()) if chat else None,
            node,
        )

    async def _finish_session(
        self, request: JobRequest, call: SeenJob, due_s: float
    ) -> SeenJob | None:
        """Makes the calls after the first, and returns them all as one job."""
        steps = list(call.steps)
        while call.status == "completed" and len(steps) < len(request.steps):
            event, job, node = await self._submit_job(request, steps)
            if job is None:
                error = SeenError(f"a session's later call was {event.name.lower()}")
                call = replace(call, status="failed", output=None, error=error)
            elif (ended := await self._end_of(job, node, request, due_s)) is None:
                return None
            else:
                call = ended
                steps += call.steps
        return replace(
            call, steps=steps + [SeenStep("pending")] * (len(request.steps) - len(steps))
        )

    async def _end_of(
        self, job: SeenJob, node: NodeLink | None, request: JobRequest, due_s: float
    ) -> SeenJob | None:
        """None if the job has been noted as lost or broken."""
        watch = partial(
            self._watch, job, node if self._sticky else None, digest(request.input), due_s
        )
        if self._waiters == 1:
            first, others = await watch(), []
        else:
            first, *others = await asyncio.gather(*(watch() for _ in range(self._waiters)))
        if first is None or None in others:
            self._ledger.notes.tell(f"{job.id} was acknowledged and then not found")
            self._note(Event.LOST, due_s)
            return None
        if any(other != first for other in others):
            self._ledger.notes.tell(f"{job.id} ended differently for two clients")
            self._note(Event.BROKEN, due_s)
            return None
        return first

    async def _chat(self, body: bytes, request: JobRequest, due_s: float) -> SeenChat | None:
        """A stream's status is its acknowledgement, since that follows the job's commit."""
        event, job = Event.UNANSWERED, int(digest(request.input), 16)
        chat, streams = None, list[SeenChat]()
        note = partial(self._ledger.add, deadline_s=request.deadline_s, live=True)

        def read(reply: aiohttp.ClientResponse) -> Awaitable[SeenChat]:
            if not streams:
                note(Event.ACKNOWLEDGED, due_s, self._since(due_s))
            streams.append(SeenChat())
            return streams[-1].read(reply)

        try:
            event, chat, _ = await self._submit(_CHATS, body, _EVENTS_TIMEOUT, read)
        finally:
            after_s = self._since(due_s)
            for each in streams if self._lists_chats else ():
                self._list(each, is_answer=each is chat and each.error is None)
            if not streams:
                note(event, due_s, after_s)
            elif event is Event.BUSY and not self._keyed_chats:
                note(Event.FAILED, due_s, after_s)
            elif event is Event.BUSY:
                self._ledger.notes.tell(f"{streams[0].id} was acknowledged, and its repeat refused")
                note(Event.LOST, due_s, after_s)
            elif self._keyed_chats and len(ids := {each.id for each in streams if each.id}) > 1:
                self._ledger.notes.tell(f"One chat was acknowledged as {' and '.join(ids)}")
                note(Event.LOST, due_s, after_s)
                chat = None
            elif chat is None:
                self._ledger.notes.count(_unfinished(streams[-1], after_s))
                note(Event.UNFINISHED, due_s, after_s)
        if chat is None:
            return None
        if chat.first_text_at is not None:
            first_s, pause_s = chat.first_text_at - self._started_at - due_s, chat.longest_pause_s
            self._ledger.add(Event.STREAMED, due_s, first_s, job=job, live=True, pause_s=pause_s)
        self._ledger.add(Event.NOTIFIED, due_s, after_s, job=job, live=True)
        for broken in {each.id for each in streams} - {chat.id, ""}:
            self._ledger.notes.count("a chat's stream broke, and its repeat was a new job")
            self._ledger.notes.unfinished.append(broken)
        return chat

    def _list(self, chat: SeenChat, *, is_answer: bool) -> None:
        if chat.id:
            self._ledger.notes.chats[chat.id] = digest("".join(chat.pieces)) if is_answer else ""
        else:
            self._ledger.notes.count("a chat's stream broke before it gave its id")

    async def _watch(
        self, job: SeenJob, home: NodeLink | None, input_digest: str, due_s: float
    ) -> SeenJob | None:
        node = None
        if self._feed is not None:
            ended: SeenJob | None = await self._feed.end_of(job.id)
        elif job.ended:
            ended = job
        else:
            ended, node = await self._await_end(job.id, home)
        self._ledger.add(
            Event.NOTIFIED,
            due_s,
            self._since(due_s),
            job=int(input_digest, 16),
            slot_waits=ended.slot_waits if ended else 0,
            notice_s=time.time() - ended.created_at - (ended.duration_s or 0) if ended else 0,
            node=self._number(node),
        )
        return ended

    async def _label(self, job: SeenJob, is_right: bool) -> None:
        path, body = f"/v1/jobs/{job.id}/feedback", {"correct": is_right}
        for tries in itertools.count(1):
            node = self._nodes.next()
            try:
                async with node.request("POST", path, json=body, timeout=_SUBMIT_TIMEOUT) as reply:
                    await _require_success(node, reply)
                self._ledger.notes.count_in_trial(job.trial, labelled=1, correct=is_right)
                return
            except _SETBACKS as error:
                await self._back_off("feedback", node, error, tries)

    async def _submit(
        self,
        path: str,
        body: bytes,
        limits: aiohttp.ClientTimeout,
        read: Callable[[aiohttp.ClientResponse], Awaitable[_Seen]],
        call: str = "",
        **headers: str,
    ) -> tuple[Event, _Seen | None, NodeLink | None]:
        """`call` says which of a session's calls it is, if any."""
        headers["Content-Type"] = "application/json"
        if self._keyed_chats or path != _CHATS:
            headers["Idempotency-Key"] = uuid.uuid4().hex
        give_up_at = time.monotonic() + _SUBMIT_PATIENCE_S
        tries, setback, is_answered = 0, "", False
        # When the try that is open began.
        sent_at: float | None = None
        try:
            while self._is_patient or time.monotonic() < give_up_at:
                node, sent_at = self._nodes.next(), time.monotonic()
                try:
                    async with node.request(
                        "POST", path, data=body, headers=headers, timeout=limits
                    ) as reply:
                        await _require_success(node, reply)
                        is_answered = True
                        return Event.ACKNOWLEDGED, await read(reply), node
                except _SETBACKS as error:
                    if (event := self._final_refusal(error, call)) is not None:
                        is_answered = True
                        return event, None, None
                    tries, setback, sent_at = tries + 1, f"{_cause(error)} at {node.url}", None
                    await self._back_off("submit", node, error, tries)
            return Event.UNANSWERED, None, None
        finally:
            if not is_answered:
                story = [setback] if setback else []
                if sent_at is not None:
                    wait = _range(time.monotonic() - sent_at)
                    story.append(f"the run ended {wait} into a try at {node.url}")
                self._ledger.notes.count(f"unanswered: {', and then '.join(story)}")

    def _final_refusal(self, error: Exception, call: str) -> Event | None:
        if not isinstance(error, _Refused):
            return None
        if error.code == "busy":
            who = f"a session's {call} call" if call else "an offer"
            self._ledger.notes.count(f"{who} got {error}{_detail(error)}")
            return None if self._is_patient else Event.BUSY
        if error.status >= 500:
            return None
        self._ledger.notes.count(f"rejected: {error}")
        return Event.REJECTED

    async def _await_end(
        self, job_id: str, home: NodeLink | None
    ) -> tuple[SeenJob | None, NodeLink]:
        tries = 0
        while True:
            node = home or self._nodes.next()
            try:
                if (job := await self._read(node, job_id)).ended:
                    return job, node
            except _SETBACKS as error:
                if isinstance(error, _Refused) and error.status == 404:
                    return None, node
                tries += 1
                await self._back_off("read", node, error, tries)

    async def _poll(self, node: NodeLink, job_id: str) -> SeenJob:
        path = f"/v1/jobs/{job_id}{_POLL_QUERY}"
        async with node.request("GET", path, timeout=_POLL_TIMEOUT) as reply:
            await _require_success(node, reply)
            return decode_job(await reply.read())

    async def _read_events(self, node: NodeLink, job_id: str) -> SeenJob:
        job, rest = None, b""
        async with node.request(
            "GET", f"/v1/jobs/{job_id}/events", timeout=_EVENTS_TIMEOUT
        ) as reply:
            await _require_success(node, reply)
            async for data in reply.content.iter_any():
                *lines, rest = (rest + data).split(b"\n")
                for line in lines:
                    if line.startswith(b"data:"):
                        job = decode_job(line[5:])
        if job is None or not job.ended:
            raise aiohttp.ClientPayloadError("The events stopped before the job's end.")
        return job

    async def _back_off(self, action: str, node: NodeLink, error: Exception, tries: int) -> None:
        # A cancellation that coincides with a time-out or a closed session comes out as that error.
        if self._since(0) >= self._limit_s:
            raise asyncio.CancelledError
        if isinstance(error, aiohttp.ClientConnectorError):
            node.usable = False
        self._ledger.notes.count(f"{action} repeated: {_cause(error)}{_detail(error)}")
        await asyncio.sleep(random.uniform(0, min(1.0, 0.05 * 2 ** min(tries, 5))))

    def _grade(self, request: JobRequest, job: SeenJob, due_s: float) -> bool:
        grade = grade_job(self._world, request, job, None if request.live else self._model_ids)
        self._note_end(request, job, grade, due_s)
        return grade.right

    def _note_end(self, request: JobRequest, job: SeenJob, grade: Grade, due_s: float) -> None:
        event, after_s = Event.COMPLETED, self._since(due_s)
        if grade.violation:
            event = Event.BROKEN
            self._ledger.notes.tell(f"{job.id}: {grade.violation}")
        elif job.error:
            event = Event.FAILED
            self._ledger.notes.count(f"failed: {job.error.code}")
        on_time = request.deadline_s is None or after_s <= request.deadline_s
        outcome = len(job.committed), grade.right, on_time
        self._ledger.add(event, due_s, after_s, *outcome, deadline_s=request.deadline_s)

    def _note(self, event: Event, due_s: float) -> None:
        self._ledger.add(event, due_s, self._since(due_s))

    def _number(self, node: NodeLink | None) -> int:
        return -1 if node is None else self._urls.index(node.url)

    def _since(self, due_s: float) -> float:
        return max(0.0, time.monotonic() - self._started_at - due_s)


def _cause(error: Exception) -> str:
    if isinstance(error, aiohttp.ClientConnectorError):
        return type(error.os_error).__name__
    return str(error) if isinstance(error, _Refused) else type(error).__name__


def _detail(error: Exception) -> str:
    """Without its numbers, so that like refusals count together."""
    detail = error.detail if isinstance(error, _Refused) else ""
    return detail and ": " + re.sub(r"\d+", "N", detail)


def _range(wait_s: float) -> str:
    passed = [bound for bound in _WAITS_S if bound <= wait_s]
    return f"over {passed[-1]} s" if passed else f"under {_WAITS_S[0]} s"


def _unfinished(chat: SeenChat, age_s: float) -> str:
    if chat.last_text_at is None:
        return f"unfinished: a chat with no text after {_range(age_s)}"
    return (
        f"unfinished: a chat whose last text was {_range(time.monotonic() - chat.last_text_at)} old"
    )


async def _read_job(reply: aiohttp.ClientResponse) -> SeenJob:
    return decode_job(await reply.read())


async def _require_success(node: NodeLink, reply: aiohttp.ClientResponse) -> None:
    node.heard()
    if reply.status not in (200, 202, 204):
        raise _Refused(reply.status, await reply.read())
