"""A client's request, at the worker whose partition has its job."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from keelhaul.consensus.status import ReplicaStatus
from keelhaul.eventloop.request_context import PATIENCE_S, RequestContext, in_time
from keelhaul.gateway.caller import Caller
from keelhaul.gateway.naming import Named, deletion_name, shard_of
from keelhaul.gateway.serving.condition import Condition
from keelhaul.gateway.serving.local_jobs import LocalJobs, Waiters, is_asked_for, name_of
from keelhaul.gateway.serving.read_barrier import ReadBarrier
from keelhaul.gateway.text_window import TextWindow
from keelhaul.jobs.history import JobState, history_of
from keelhaul.jobs.images import no_model_for_images
from keelhaul.jobs.ledger import acceptance, is_waiting, live_version, open_steps
from keelhaul.jobs.open_calls import ToolResult
from keelhaul.jobs.packing import pack_steps
from keelhaul.jobs.posting import checked_post
from keelhaul.jobs.problem import (
    Lag,
    Problem,
    conflict,
    invalid,
    key_reused,
    not_ended,
    not_found,
    outgrown,
    unavailable,
)
from keelhaul.jobs.records import Accepted, Answered, Appended, Claim, generation_of_id
from keelhaul.jobs.repeated_requests import is_repeat
from keelhaul.jobs.request import (
    MAX_STEPS_IN_ALL,
    AllowedAppend,
    JobRequest,
    may_use_tokens,
)
from keelhaul.jobs.row import Row
from keelhaul.jobs.sizes import object_bytes
from keelhaul.jobs.spans import Timing, Unsettled
from keelhaul.jobs.steps import first_objection, first_repeating
from keelhaul.jobs.view import Rendered
from keelhaul.membership.generations import partition_of
from keelhaul.peers.requests import (
    AddSteps,
    Cancel,
    Erase,
    Feedback,
    Label,
    Read,
    ReadUnsettled,
)

_T = TypeVar("_T")
# An ended job is served without asking the leader if this replica was current at most this long
# ago. That bounds how long a deleted job can still be served.
_FRESH_S = 1.5
# No request may see a job that was deleted 5 s before it began. The rest is slack.
_DELETION_S = 3.0
# How long a wait gives a job that is in the log but not yet known to be committed.
COMMIT_NEWS_S = 0.05
_OUT_OF_STEP_POLL_S = 0.25


class Front:
    def __init__(
        self,
        replica: ReplicaStatus,
        jobs: LocalJobs,
        caller: Caller,
        condition: Condition,
        read_barrier: ReadBarrier,
    ) -> None:
        self.closing = False
        self._replica = replica
        self._jobs = jobs
        self._caller = caller
        self._condition = condition
        self._read_barrier = read_barrier
        # By shard: its log's last term and index when it was scanned, and where acceptances are.
        self._proposed: dict[int, tuple[int, int, dict[bytes, int]]] = {}
        # Appends on their way to the leader, whose link carries this node's heartbeats too.
        self._sent_text = TextWindow(lambda: replica.sync_allowance_s)
        self._now = asyncio.get_running_loop().time

    async def read_repeat(self, read: Read, request: JobRequest) -> Rendered:
        shard = self._shard(read)
        async with in_time():
            await self._read_barrier.catch_up(shard)
            if (job := await self._jobs.load(shard, replace(read, with_request=True))) is None:
                raise not_found()
        if not is_repeat(request, job.submitted):
            raise key_reused()
        return job.render()

    async def is_taken(self, key_hash: bytes, generation: int) -> bool:
        """True also if a later generation may have given the key a job elsewhere."""
        shard = shard_of(key_hash, len(self._replica.shards))
        async with in_time():
            await self._read_barrier.catch_up(shard)
            return (
                generation < self._replica.shards[shard].membership.generation
                or self._is_proposed(shard, key_hash)
                or not isinstance(await self._jobs.job_or_deletion(shard, key_hash), int)
            )

    async def claim(self, key_hash: bytes, name: int) -> Claim | bool:
        """The claim of that name, or else whether the key hash's last deletion has the name."""
        shard = shard_of(key_hash, len(self._replica.shards))
        async with in_time():
            await self._read_barrier.catch_up(shard)
            row = await self._jobs.row(shard, key_hash)
        if row is None or deletion_name(row) != name:
            return False
        return row.facts if isinstance(row.facts, Claim) else True

    async def look_back(self, key_hash: bytes, generation: int) -> Named | int:
        """The key's job, or else the name of its last deletion.

        The key has left this partition in that generation. From the entry that begins it, no job
        is accepted under the key, so any replica that has got that far may answer.
        """
        number = shard_of(key_hash, len(self._replica.shards))
        async with in_time():
            await self.reach_generation(number, generation)
            found = await self._jobs.job_or_deletion(number, key_hash)
        return found if isinstance(found, int) else name_of(found)

    async def reach_generation(self, number: int, generation: int) -> None:
        """Waits until this replica has committed the entry that begins the generation."""
        shard = self._replica.shards[number]
        while shard.memberships.at(shard.commit).generation < generation or not self._replica.up:
            await self._read_barrier.catch_up(number)
            await self._jobs.progressed.wait(number, COMMIT_NEWS_S)

    async def read(self, read: Read) -> Rendered:
        shard, until = self._shard(read), self._now() + read.wait_s
        if read.wait_s and (signals := self.awaited_acceptance(read)) is not None:
            await signals.wait(read.key_hash, COMMIT_NEWS_S)
        # The wait comes first, so a long poll usually needs no read index at all.
        must_wait = read.wait_s > 0 and self.awaited(read) is not None
        has_news = await self._wait(read, until)
        if not has_news and read.after_version is not None and self.is_fresh(shard):
            # A stream only sends a heartbeat then, which is not worth a read index and the text.
            return Rendered(read.job_id, read.after_version, False, b"")
        if (packed := self.just_ended(read)) is not None:
            return packed
        try:
            job = await self._seen_to_end(read, until - read.wait_s) if must_wait else None
            job = job or await self._read(read, until)
            return job.render(with_request=read.with_request, from_step=read.from_step)
        except Problem as problem:
            # The news of the job's end came late, so there is no time left for another try.
            has_ended = self._jobs.live(shard, read.key_hash) is None
            is_slow = self._condition.is_hopelessly_behind and self._condition.behind is None
            if problem.code == "unavailable" and read.wait_s and has_ended and is_slow:
                raise unavailable(Lag.HOPELESS, Lag.HOPELESS) from None
            raise

    def just_ended(self, read: Read) -> Rendered | None:
        """The job for its reader to unpack, if it has lately ended and no look-up is needed."""
        shard = self._shard(read)
        may_pass = read.unpacks_itself and self._jobs.live(shard, read.key_hash) is None
        records = may_pass and self.is_fresh(shard) and self._jobs.recent_records(shard, read)
        return Rendered(read.job_id, 0, True, b"", records=records) if records else None

    def awaited(self, read: Read) -> Waiters | None:
        """What will tell of the change that the reader wants, unless it should wait no longer."""
        history = self._jobs.live(shard := self._shard(read), read.key_hash)
        if (
            history is None
            or not is_asked_for(history, read)
            or shard in self._condition.out_of_step
            or self._condition.behind
        ):
            return None
        if read.after_version is None:
            return None if history.may_grow and is_waiting(history) else self._jobs.ended
        return None if _is_news(live_version(history), read) else self._jobs.changed

    def awaited_acceptance(self, read: Read) -> Waiters | None:
        """The same for a job that is in the log, but not yet known to be committed."""
        return self._jobs.changed if self._is_proposed(self._shard(read), read.key_hash) else None

    async def cancel(self, job: Read) -> Rendered:
        async with in_time() as context:
            if await self._has_ended(job):
                return (await self._read(job)).render()
            cancel = Cancel(self._shard(job), job.key_hash, job.job_id)
            return await self._change(job, cancel, context)

    async def append(self, job: Read, append: AllowedAppend) -> Rendered:
        async with in_time() as context:
            record = await self._checked_at_once(job, append)
            record = record or _checked_append(await self._read(job), append)
            may_use = may_use_tokens(append.steps)
            add_steps = AddSteps(self._shard(job), job.key_hash, job.job_id, record, may_use)
            return await self._change(job, add_steps, context)

    async def _checked_at_once(self, job: Read, append: AllowedAppend) -> Appended | None:
        """The record, with no read index, if this replica has all that the checks depend on.

        The leader sees whether the job has moved on since. A refusal is left to a current read,
        since the job may have gone.
        """
        history = self._jobs.live(shard := self._shard(job), job.key_hash)
        if history and self._replica.up and 0 < append.after == open_steps(history):
            with suppress(Problem):
                state = await self._jobs.load(shard, job)
                if state and not _checks_await_outputs(state, append):
                    return _checked_append(state, append)
        return None

    async def post_results(self, job: Read, results: Sequence[ToolResult]) -> Rendered:
        async with in_time() as context:
            while (record := checked_post(await self._read(job), results)) is not None:
                add = AddSteps(self._shard(job), job.key_hash, job.job_id, record)
                try:
                    return await self._change(job, add, context)
                except Problem as problem:
                    # Another post or the job's end came first, and may leave nothing to add.
                    if problem.code != "conflict":
                        raise
            return (await self._read(job)).render(from_step=job.from_step)

    def append_within(
        self, window: TextWindow, request: AddSteps, commit: Callable[[], Awaitable[_T]]
    ) -> Awaitable[_T]:
        """An append waits for room in the window, or else gets `busy`. A bare close needs none."""
        shard, record = request.shard, request.record
        history = self._jobs.live(shard, record.key_hash)
        if history is None or (isinstance(record, Appended) and not record.count):
            return commit()

        async def is_repeat_or_conflict() -> bool:
            async with in_time():
                await self._read_barrier.catch_up(shard)
            current = self._jobs.live(shard, record.key_hash)
            if current is None:
                return True
            is_post = isinstance(record, Answered)
            return record.after != (len(current.answers) if is_post else open_steps(current))

        tenant, window = acceptance(history).tenant, window.for_size(len(record.body))
        return window.admit(tenant, len(record.body), commit, is_repeat_or_conflict, is_append=True)

    async def timing(self, job: Read) -> Timing:
        async with in_time() as context:
            unsettled = None
            if not await self._has_ended(job):
                inquiry = ReadUnsettled(self._shard(job), job.key_hash)
                unsettled = await self._caller.call(inquiry, Unsettled, context)
            return await self._current(job, partial(self._jobs.timing, unsettled=unsettled))

    async def delete(self, job: Read) -> None:
        async with in_time() as context:
            await self._require_ended(job)
            shard = self._shard(job)
            try:
                await self._caller.call(Erase(shard, job.key_hash, job.job_id), object, context)
            except Problem as problem:
                # The job was there a moment ago, so an unanswered try may have erased it.
                if not (problem.code == "not_found" and context.in_doubt):
                    raise
            await self._read_barrier.catch_up(shard)

    async def feedback(self, feedback: Feedback) -> None:
        job = feedback.job
        async with in_time() as context:
            await self._require_ended(job)
            label = Label(self._shard(job), job.key_hash, job.job_id, feedback.correct)
            await self._caller.call(label, object, context)

    async def _change(
        self, job: Read, change: Cancel | AddSteps, context: RequestContext
    ) -> Rendered:
        """The job after the change, even if another caller deletes it before it has been read."""
        shard = self._replica.shards[change.shard]
        commit = shard.commit
        send = partial(self._caller.call, change, object, context)
        if isinstance(change, AddSteps):
            index = await self.append_within(self._sent_text, change, send)
        else:
            index = await send()
        try:
            state = await self._as_of(index, job) if isinstance(index, int) else None
            return (state or await self._read(job)).render(from_step=job.from_step)
        except Problem as problem:
            if problem.code == "not_found":
                # A row stays in memory for a while. Only a job that ended meanwhile is shown.
                for row in shard.ledger.rows_since(commit):
                    if row.records and is_asked_for(row, job):
                        return JobState.from_history(history_of(row)).render(
                            from_step=job.from_step
                        )
            raise

    async def _as_of(self, index: int, read: Read) -> JobState | None:
        """The job, if this replica soon has that entry of it. That saves a read index."""
        shard = self._replica.shards[number := self._shard(read)]
        if shard.commit < index:
            await self._jobs.changed.wait(read.key_hash, COMMIT_NEWS_S)
        is_current = self._replica.up and shard.commit >= index
        return await self._jobs.load(number, read) if is_current else None

    async def _wait(self, read: Read, until: float) -> bool:
        """Until this replica has what the reader wants. False if the time ran out first."""
        while (signals := self.awaited(read)) is not None:
            if (left_s := until - self._now()) <= 0:
                return False
            if self.closing:
                raise unavailable("This node is stopping.")
            await signals.wait(read.key_hash, left_s)
        return True

    async def _seen_to_end(self, read: Read, began_at: float) -> JobState | None:
        """The job, if it has ended during the wait. A read index would double a replica's lag."""
        shard, since = self._shard(read), self._now() - PATIENCE_S
        # A stream or a chat began with a current look at its job.
        if read.after_version is None:
            since = max(since, began_at - _DELETION_S)
        is_current = self._replica.up and self._replica.shards[shard].current_at > since
        if not is_current or self._jobs.live(shard, read.key_hash) is not None:
            return None
        async with in_time():
            return await self._jobs.load(shard, read)

    async def _read(self, read: Read, until: float | None = None) -> JobState:
        shard, until = self._shard(read), until or self._now()
        while True:
            async with in_time(min(0.0, until - self._now())):
                job = await self._current(read, self._jobs.load)
            is_wanted = job.waiting if read.after_version is None else _is_news(job.version, read)
            if job.ended or is_wanted or self._now() >= until:
                return job
            # It may be megabytes, and the wait may be long.
            del job
            if shard in self._condition.out_of_step:
                await self._jobs.changed.wait(read.key_hash, _OUT_OF_STEP_POLL_S)
            await self._wait(read, until)

    async def _require_ended(self, job: Read) -> None:
        if not await self._has_ended(job):
            raise not_ended()

    async def _has_ended(self, job: Read) -> bool:
        """It leaves the job packed, so that one whose text is damaged can be deleted."""
        return isinstance(await self._current(job, self._jobs.find), Row)

    async def _current(self, read: Read, find: Callable[[int, Read], Awaitable[_T | None]]) -> _T:
        """What `find` gives once this replica is current enough for it."""
        shard = self._shard(read)
        live = self._jobs.live(shard, read.key_hash)
        # No read index is needed for an ended job, which never changes. Nor is one needed for a
        # stream's next version, since the stream's first read had one.
        will_do = self.is_fresh(shard) and (live is None or _is_news(live_version(live), read))
        if will_do and live is None:
            will_do = not self._may_look_elsewhere(shard, read.key_hash)
        if will_do and (job := await find(shard, read)) is not None:
            return job
        await self._read_barrier.catch_up(shard)
        if (job := await find(shard, read)) is None:
            raise unavailable(outgrown().detail) if self._is_misdirected(read) else not_found()
        return job

    def _may_look_elsewhere(self, number: int, key_hash: bytes) -> bool:
        """The bucket or a peer may fail, which must not hide a job that is yet to be applied."""
        shard = self._replica.shards[number]
        is_partial = bool(shard.ledger.uploads.kept) or shard.lacks_rows
        return is_partial and key_hash not in shard.ledger.newest_row

    def _is_misdirected(self, read: Read) -> bool:
        """A process asks the first partition about a job whose own it does not know of."""
        if self._replica.partition or not (generation := generation_of_id(read.job_id)):
            return False
        opened = self._replica.shards[self._shard(read)].membership.opened
        return 0 < partition_of(read.key_hash, generation) < opened

    def is_fresh(self, shard: int) -> bool:
        return self._replica.up and self._now() - self._replica.shards[shard].current_at < _FRESH_S

    def _is_proposed(self, number: int, key_hash: bytes) -> bool:
        """Whether the job's acceptance is in the log but not known to be committed."""
        shard = self._replica.shards[number]
        log = shard.log
        term, scanned, indexes = self._proposed.get(number, (None, 0, {}))
        # In a flood this is asked for every refusal, so the results are kept and each entry is read
        # only once. Within one term the log only grows, so what was found stays true until it is
        # committed.
        if term != log.last.term or not shard.commit < scanned <= log.last_index:
            scanned, indexes = shard.commit, {}
        elif len(indexes) > 2 * (log.last_index - shard.commit):
            indexes = {
                key_hash: index for key_hash, index in indexes.items() if index > shard.commit
            }
        for index, entry in enumerate(log.after(scanned), scanned + 1):
            if isinstance(entry.record, Accepted):
                indexes[entry.record.key_hash] = index
        self._proposed[number] = log.last.term, log.last_index, indexes
        return indexes.get(key_hash, 0) > shard.commit and key_hash not in shard.ledger.live

    def _shard(self, read: Read) -> int:
        return shard_of(read.key_hash, len(self._replica.shards))


def _is_news(version: int, read: Read) -> bool:
    return read.after_version is not None and version > read.after_version


def _checks_await_outputs(job: JobState, append: AllowedAppend) -> bool:
    """Outputs decide how many items a job has, and which tool calls may be answered."""
    return not job.progress.is_complete and (
        any(step.for_each is not None for step in job.request.steps)
        or any(step.tool_call_id is not None for step in append.steps)
    )


def _checked_append(job: JobState, append: AllowedAppend) -> Appended:
    _check_append(job, append)
    return Appended(
        job.accepted.key_hash,
        job.accepted.nonce,
        append.after,
        len(append.steps),
        append.close,
        pack_steps(append.steps, append.settings_version),
        object_bytes=object_bytes(append.steps),
        models=append.models,
    )


def _check_append(job: JobState, append: AllowedAppend) -> None:
    """Checks an append on this replica. Steps never change, so the leader would find the same."""
    steps, count = job.request.steps, append.after + len(append.steps)
    if not job.head.open:
        raise conflict("The job is not open.")
    if append.after > len(steps):
        raise conflict(f"The job has {len(steps)} steps, not {append.after}.")
    if append.after < len(steps) or not job.request.open or job.ended:
        return  # it is a repeat or a conflict, and the leader says which
    if count > MAX_STEPS_IN_ALL:
        raise invalid(f"`steps` would give the job {count}, and the limit is {MAX_STEPS_IN_ALL}.")
    found = first_objection(append.steps, steps, job.progress.graph_for_append())
    found = found or job.progress.first_wrong_result(append.steps)
    if found := found or first_repeating(append.steps, job.request.input_text):
        raise invalid(f"`steps[{found[0]}].{found[1].field}` {found[1].cause}.")
    for place in append.text_only:
        if job.request.sends_images(append.steps[place]):
            raise no_model_for_images(place)
