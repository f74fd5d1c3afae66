"""Runs each batch, in the process that leads the log of its record.

A feeder keeps nothing that its successor needs. It submits every line under a key of its own,
waits for the lines' jobs, and copies their answers into new files. A successor does all that again,
and the keys give it the same jobs. If two finish, the record takes only the first one's files.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from keelhaul.api.batch import stored_files
from keelhaul.api.batch.fences import LINES_A_GATE, Fences
from keelhaul.api.batch.lines import Line, LineCutter, job_of_line
from keelhaul.api.batch.record import TAG, Progress, Record, Stop
from keelhaul.api.batch.store import Store, each, public_id, unless_missing
from keelhaul.api.batch.stored_files import FileWriter, erase_file, find_file, read_file
from keelhaul.api.call import Shared
from keelhaul.eventloop.cpu_queue import BYTE_S, Payer
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import BOOKKEEPING_TAG, JobRequest
from keelhaul.jobs.sessions import is_session_tag
from keelhaul.jobs.view import JobError

_log = logging.getLogger(__name__)
_TICK_S, _TURN_POLL_S = 1.0, 3.0
# Each batch under way keeps some hundred bytes for every line. A tenant's others wait their turn.
_BATCHES_OF_A_TENANT = 8
# The first divides `LINES_A_GATE`.
_LINES_AT_ONCE, _BYTES_AT_ONCE = 50, 1 << 20
_LINE_S = 0.0001
# A record can take 256 steps.
_MOST_NOTES = 200
# Lines outlast their batch's window by this, so that it is seen to expire before they time out.
_SLACK_S = 60.0
_STOPPED = {
    "cancelled": (409, "batch_cancelled", "The batch was cancelled before this line was answered."),
    "expired": (408, "batch_expired", "The batch expired before this line was answered."),
}
_ERASED = 404, "not_found", "This line's job was erased before its answer was copied."


class _Turns:
    """One tenant's. A batch that is cancelled or erased must not wait for others to finish."""

    def __init__(self) -> None:
        self.running, self.stopped = (asyncio.Semaphore(_BATCHES_OF_A_TENANT) for _ in range(2))


async def run_batches(shared: Shared, led: Callable[[str], Mapping[str, str]]) -> None:
    """`led` gives the tenants, by id, of the unfinished jobs with a tag that this process leads."""
    tasks: dict[str, asyncio.Task[None]] = {}
    turns = defaultdict[str, _Turns](_Turns)
    async with asyncio.TaskGroup() as group:
        while True:
            records = {} if shared.stopping else led(TAG)
            for job_id in tasks.keys() - records.keys():
                tasks.pop(job_id).cancel()
            for job_id, tenant in records.items():
                if job_id not in tasks:
                    tasks[job_id] = group.create_task(_run(shared, job_id, tenant, turns[tenant]))
            if not tasks:
                turns.clear()
            await next_tick(_TICK_S)


async def _run(shared: Shared, job_id: str, tenant: str, turns: _Turns) -> None:
    store = Store(shared.service, tenant, math.inf)
    try:
        record = await Record.read(store, job_id)
        while turns.running.locked() and await record.stop(store) is None:
            await asyncio.sleep(_TURN_POLL_S)
        async with turns.stopped if turns.running.locked() else turns.running:
            await _Feeder(shared, store, record).run()
    except Exception as error:
        # The record is gone, or there is a bug. Neither may stop the process's other work.
        if not (isinstance(error, Problem) and error.code == "not_found"):
            _log.exception("ending a batch raised an error", extra={"job": job_id})


class _Feeder:
    def __init__(self, shared: Shared, store: Store, record: Record) -> None:
        self._schemas, self._service, self._store = shared.schemas, shared.service, store
        self._id, self._job_id, self._order = record.id, record.job.id, record.order
        self._tenant = record.job.tenant
        self._tags = record.id, *[tag for tag in record.job.tags if not is_session_tag(tag)]
        self._record = record
        self._lines: list[Line] = []
        self._numbers: dict[str, int] = {}
        self._uncounted = asyncio.Queue[Line]()
        self._counts = Progress()
        self._fences = Fences(store, record.id, record.order.lines)
        self._stop: Stop | None = None
        # No line from this place on has a job.
        self._reach = record.order.lines
        self._finished_copy: int | None = None

    async def run(self) -> None:
        store, record = self._store, self._record
        if record.progress.ending is None:
            last = replace(await self._outcome(), ended_at=int(time.time()))
            while (record := await Record.read(store, self._job_id)).progress.ending is None:
                await record.add(store, last)
        await store.cancel(self._order.switch)
        if record.progress.ending == "failed":
            await self._fences.stop_lines()
            await store.cancel_tag(self._id)
        await self._fences.stop_copies(self._finished_copy)
        kept = record.progress.output_file_id, record.progress.error_file_id
        workflow = stored_files.workflow_of("batch_output")
        for job in await store.listed(self._id, _LINES_AT_ONCE, workflow=workflow):
            if (name := public_id(stored_files.PREFIX, job)) not in kept:
                await unless_missing(erase_file(store, name))
        await store.cancel(self._job_id)

    async def _outcome(self) -> Progress:
        try:
            await self._read_switch()
            return await self._see_through()
        except Problem as problem:
            error = JobError(problem.code, problem.detail)
        except Exception:
            _log.exception("running a batch raised an error", extra={"job": self._job_id})
            error = JobError("internal", "The node met an error, which its log describes.")
        return replace(self._counts, ending="failed", error=error)

    async def _see_through(self) -> Progress:
        counters = [self._count() for _ in range(_LINES_AT_ONCE)]
        work = self._watch_switch(), self._note_progress(), *counters
        tasks = [feeding := asyncio.create_task(self._feed()), *map(asyncio.create_task, work)]
        try:
            # The others end only if they fail.
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
            return feeding.result()
        finally:
            for task in tasks:
                task.cancel()

    async def _feed(self) -> Progress:
        cutter = LineCutter()
        head = await find_file(self._store, self._order.input_file_id, with_pieces=True)
        async for data in read_file(self._store, head):
            await self._start_all(cutter.cut(data))
        await self._start_all(cutter.cut(b"\n"))
        await self._uncounted.join()
        return await self._write_files()

    async def _start_all(self, texts: list[tuple[int, bytes]]) -> None:
        while texts:
            first = len(self._lines)
            some = texts[: _LINES_AT_ONCE - first % _LINES_AT_ONCE]
            del texts[: len(some)]
            if not (first % LINES_A_GATE or self._stop or await self._fences.pass_gate(first)):
                await self._read_switch()
            cost_s = _LINE_S * len(some) + BYTE_S * sum([len(text) for _, text in some])
            payer: Payer = self._tenant, "new jobs"
            await self._store.retrying(partial(self._service.cpu.take_turn, payer, 0.0, cost_s))
            await each([self._start(*one) for one in some])

    async def _start(self, number: int, text: bytes) -> None:
        """Up to its first wait, this runs in the order of the lines."""
        submit = partial(self._submit, len(self._lines))
        self._lines.append(line := Line(number, len(text)))
        try:
            body = line.decode(text, self._order.endpoint, self._numbers)
        except Problem as problem:
            line.refuse(problem)
        else:
            try:
                request = job_of_line(self._service, self._tenant, self._order.endpoint, body)
                if refusal := await self._schemas.refusal(request.steps, self._tenant):
                    raise refusal
                line.job_id = await self._store.retrying(partial(submit, request))
            except Problem as problem:
                line.refuse(problem)
                line.refusal = _ERASED if problem.code == "key_ended" else line.refusal
                # The settings may have allowed an earlier feeder to submit it.
                line.job_id = await self._store.retrying(partial(submit, None))
        self._uncounted.put_nowait(line)

    async def _submit(self, place: int, request: JobRequest | None) -> str | None:
        """None if the line has no job, and either there is no request or the batch has stopped."""
        key = self._fences.key("line", place)
        try:
            if request is None or self._stop is not None:
                return await self._store.find(key) if place < self._reach else None
            left_s = max(self._order.expires_at - time.time(), 0.0) + _SLACK_S
            timeout_s = min(request.timeout_s or math.inf, left_s)
            request = replace(request, tags=self._tags, timeout_s=timeout_s)
            return await self._store.submit_once(key, request)
        except Problem as problem:
            if problem.code != "key_reused":
                raise
        return None  # A fence has its key.

    async def _count(self) -> None:
        while line := await self._uncounted.get():
            try:
                is_completed = line.job_id and await self._store.wait(line.job_id) is None
            except Problem:
                is_completed = False
            self._counts.completed += bool(is_completed)
            self._counts.failed += not is_completed
            self._uncounted.task_done()

    async def _read_switch(self) -> None:
        if (stop := await self._record.stop(self._store)) == "erased":
            raise Problem(404, "not_found", "Part of the batch was erased.")
        if stop is not None and self._stop is None:
            # A full disk may hold the fence up, but not the first of these.
            await self._store.cancel_tag(self._id)
            self._reach = await self._fences.stop_lines()
            await self._store.cancel_tag(self._id)
            self._stop = stop

    async def _watch_switch(self) -> None:
        await unless_missing(self._store.wait(self._order.switch))
        while True:
            await self._read_switch()
            await asyncio.sleep(_TICK_S)

    async def _note_progress(self) -> None:
        store, noted = Store(self._service, self._tenant), self._record.progress
        while True:
            await asyncio.sleep(_TICK_S)
            if self._is_worth_a_note(noted):
                with suppress(Problem):
                    record = await Record.read(store, self._job_id)
                    if self._is_worth_a_note(noted := record.progress):
                        await record.add(store, self._counts)

    def _is_worth_a_note(self, noted: Progress) -> bool:
        gain = self._counts.completed + self._counts.failed - noted.completed - noted.failed
        return noted.ending is None and gain > self._order.lines // _MOST_NOTES

    async def _write_files(self) -> Progress:
        """Answers are copied only now, so that the files' retention counts from the batch's end."""
        copy = await self._fences.begin_copy()
        if (noted := (await Record.read(self._store, self._job_id)).progress).ending is not None:
            return noted
        await self._read_switch()
        tags = *self._tags, BOOKKEEPING_TAG
        writers = [FileWriter(self._store, key, tags) for key in self._fences.file_keys(copy)]
        errors, output = writers
        counts = [0, 0]
        for some in _in_groups(self._lines):
            for row, is_answer in await each(map(self._row, some)):
                await writers[is_answer].write(row)
                counts[is_answer] += 1
        failed, completed = counts

        async def close(writer: FileWriter, kind: str, lines: int) -> str | None:
            if not lines:
                return None
            head = await writer.close(f"{self._id}_{kind}.jsonl", "batch_output", lines)
            return public_id(stored_files.PREFIX, head)

        names = await each([close(output, "output", completed), close(errors, "error", failed)])
        self._finished_copy = copy
        return Progress(completed, failed, self._stop or "completed", None, names[0], names[1])

    async def _row(self, line: Line) -> tuple[bytes, bool]:
        if line.job_id is not None:
            if read := await unless_missing(self._store.read(line.job_id, with_request=True)):
                if (row := line.answer(self._id, read)) is not None:
                    return row, True
            else:
                line.refusal = _ERASED
        if self._stop is not None and (line.refusal is None or line.refusal[1] == "cancelled"):
            line.refusal = _STOPPED[self._stop]
        return line.failure(self._id), False


def _in_groups(lines: list[Line]) -> Iterator[list[Line]]:
    group, size = list[Line](), 0
    for line in lines:
        group.append(line)
        size += line.size
        if len(group) == _LINES_AT_ONCE or size >= _BYTES_AT_ONCE:
            yield group
            group, size = [], 0
    yield group
