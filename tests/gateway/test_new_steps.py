"""A job that is read in parts, as it grows, is the same as one that is read whole."""

import json
import zlib

import msgspec
import pytest

from keelhaul.api.privacy import for_tenant
from keelhaul.client import AsyncClient
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.gateway.unpacking import Unpacking
from keelhaul.jobs import kept
from keelhaul.jobs.history import JobState
from keelhaul.jobs.packing import pack_request, pack_result, pack_steps
from keelhaul.jobs.records import Accepted, Appended, Entry, Failed, StepDone
from keelhaul.jobs.request import ForEach, JobRequest, Repeat, SkipIf, StepRequest, Until
from keelhaul.jobs.result import Decision, StepResult
from keelhaul.jobs.view import Job

KEY = b"k" * 16
APPENDS = [
    (StepRequest(output="é"), StepRequest(skip_if=SkipIf("a", "a", contains=""))),
    (StepRequest(for_each=ForEach(("x", "y"))), StepRequest(needs=())),
    (StepRequest(name="b"), StepRequest(repeat=Repeat("b", Until("never"), 2))),
    (StepRequest(),),
]


def growing(word="text"):
    """The same history, after each of its entries."""
    request = JobRequest("In.", (StepRequest(name="a"),), open=True)
    history = [Entry(1, 0.0, Accepted(KEY, "job_1", "t", 0.0, pack_request(request), open_steps=1))]
    for steps in APPENDS:
        after = len(JobState.from_history(history).request.steps)
        record = Appended(KEY, "", after, len(steps), False, pack_steps(steps))
        history.append(Entry(1, len(history), record))
        yield history
        while ready := (progress := JobState.from_history(history).progress).ready():
            n = len(history)
            routing = (Decision("m", f"http://s{n * n % 7}", "first", "committed", 0.0, 1.0),)
            result = progress.inputs(ready[-1]).local_result()
            result = result or StepResult(f"{word} {n} " * 2000, "m", None, 1, "stop", 1, routing)
            finished = progress.finished_with(ready[-1], result)
            done = StepDone.of(KEY, "", ready[-1], pack_result(result), n, finished, last=False)
            history.append(Entry(1, n, done))
            yield history


@pytest.mark.parametrize("shown", [for_tenant, lambda job: job])
async def test_each_part_is_the_end_of_the_whole_job(shown):
    unpacking = Unpacking(CpuQueue())
    for history in growing():
        whole = json.loads(shown(JobState.from_history(history).render()).json)
        steps = whole["steps"]
        finished = [*[step["status"] for step in steps], "pending"].index("pending")
        for asked in (256, *range(len(steps))):
            job = await unpacking.unpack(history, asked)
            first = min(asked, finished)
            crc = zlib.crc32("".join(step["output"] for step in steps[:first]).encode())
            added = {"from_step": first, "earlier_crc": crc} if first else {}
            part = json.loads(shown(job.render(from_step=asked)).json)
            assert part == whole | added | {"steps": steps[first:]}


async def test_a_job_is_kept_unpacked_only_while_it_lives_in_the_same_ledger():
    unpacking, (*_, history) = Unpacking(CpuQueue()), growing()
    job = await unpacking.unpack(history)
    assert await unpacking.unpack(history) is job
    history = list(history)
    assert await unpacking.unpack(history) is not job
    history.append(Entry(1, 99.0, Failed(KEY, "cancelled", "")))
    unpacking.forget_ended(history[-1:])
    assert not unpacking._kept
    assert (await unpacking.unpack(history)).ended and not unpacking._kept


@pytest.mark.parametrize("lost", [0, 6])
async def test_a_client_rereads_a_job_whose_steps_were_run_again_after_a_restore(lost):
    async def request(method, path, *, query, **_):
        return JobState.from_history(history).render(from_step=query.get("from_step", 0)).json

    async with AsyncClient() as client:
        client._transport.request = request
        *_, history = growing("old")
        old = await client.get("job_1")
        *_, history = growing("new")
        del history[len(history) - lost :]
        whole = msgspec.json.decode(await request("GET", "", query={}), type=Job)
        assert await client.append(old, close=True) == whole


def test_a_full_cache_keeps_what_it_has_until_that_is_idle():
    cache = kept.Kept()
    for key in "abc":
        cache.put(0.0, key, key, kept.MOST_BYTES // 2)
    assert [cache.get(key) for key in "abc"] == ["a", "b", None]
    cache.put(1.0, "a", "a", kept.MOST_BYTES // 2)
    cache.put(kept.IDLE_S, "c", "c", kept.MOST_BYTES // 2)
    assert [cache.get(key) for key in "abc"] == ["a", None, "c"]
