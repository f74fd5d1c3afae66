import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from keelhaul.gateway.naming import new_job_id
from keelhaul.gateway.serving import listing
from keelhaul.gateway.serving.listing import list_jobs, newest, room_for_lists
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Accepted, Entry, Failed, StepDone
from keelhaul.jobs.sessions import session_tag
from keelhaul.jobs.view import JobSummary
from keelhaul.peers.requests import ListJobs
from keelhaul.storage.archive import Listing

STATUSES = ("accepted", "in_progress", "completed", "failed")


@pytest.mark.parametrize("status", [None, *STATUSES])
@pytest.mark.parametrize("tenant", [None, "t1"])
async def test_pages_hold_every_job_once_in_order_though_clocks_tie_or_disagree(status, tenant):
    shards = [SimpleNamespace(number=number, ledger=Ledger(), clock=float) for number in range(3)]
    jobs = []
    for n in range(200):
        key_hash, at = n.to_bytes(16), float(n * 7 % 10)
        job = Accepted(key_hash, f"job_{n:03}", f"t{n % 5}", at, b"")
        then = [None, StepDone(key_hash, 0, False, b""), StepDone(key_hash, 0, True, b"")]
        for record in job, [*then, Failed(key_hash, "cancelled", "")][n % 4]:
            shards[n % 3].ledger.apply(n, Entry(1, 0.0, record))
        if tenant in (None, job.tenant) and status in (None, STATUSES[n % 4]):
            jobs.append((at, job.job_id))
    replica, archiver = SimpleNamespace(shards=shards), AsyncMock()
    archiver.summaries.return_value = Listing([], None)
    barrier = AsyncMock(**{"catch_up.return_value": None})
    listed = [None]
    while page := await list_jobs(
        ListJobs(tenant, status, listed[-1], 3), replica, archiver, barrier, room_for_lists()
    ):
        listed += [(job.created_at, job.id) for job in page]
    assert listed[1:] == sorted(jobs, reverse=True) != []


@pytest.mark.parametrize("limit", [1, 3, 7])
async def test_jobs_in_both_memory_and_the_archive_hide_none_of_the_archived(limit):
    ledger, archived, expected = Ledger(), [], []
    for n in range(60):
        key_hash = n.to_bytes(16)
        job = JobSummary(new_job_id(key_hash), "failed", "t", float(n))
        # Memory has every second older job and a run of new ones, of which the archive's are stale.
        if in_memory := n % 2 or n > 40:
            ledger.apply(
                2 * n + 1, Entry(1, 1.0, Accepted(key_hash, job.id, "t", job.created_at, b""))
            )
            ending = (
                StepDone(key_hash, 0, True, b"") if n > 40 else Failed(key_hash, "cancelled", "")
            )
            ledger.apply(2 * n + 2, Entry(1, 1.0, ending))
        if not in_memory or n > 40:
            archived.append(job)
        if n <= 40:
            expected.insert(0, job)

    async def summaries(page):
        older = [j for j in archived if not page.before or (j.created_at, j.id) < page.before]
        jobs = newest(older, page.limit)
        return Listing(jobs, (jobs[-1].created_at, jobs[-1].id) if jobs else None)

    replica = SimpleNamespace(shards=[SimpleNamespace(number=0, ledger=ledger, clock=float)])
    archive, barrier = (
        SimpleNamespace(summaries=summaries),
        AsyncMock(**{"catch_up.return_value": None}),
    )
    query = ListJobs(None, "failed", None, limit)
    assert await list_jobs(query, replica, archive, barrier, room_for_lists()) == expected[:limit]


@pytest.mark.parametrize(("call_s", "cause"), [(0, "other jobs"), (9, "disk is slow")])
async def test_a_list_that_runs_out_of_time_says_why(monkeypatch, call_s, cause):
    async def summaries(_):
        await asyncio.sleep(call_s)
        return Listing([], (1.0, ""))

    monkeypatch.setattr(listing, "PATIENCE_S", 0.05)
    monkeypatch.setattr(listing, "_UNDER_WAY_S", 0.0)
    replica, archive = SimpleNamespace(shards=[]), SimpleNamespace(summaries=summaries)
    with pytest.raises(Problem, match=cause):
        await list_jobs(
            ListJobs(None, None, None, 5), replica, archive, AsyncMock(), room_for_lists()
        )


async def test_lists_under_way_claim_only_their_pages_and_outlast_the_first_limit(monkeypatch):
    """Each takes two pages, as one does whose jobs are in the bucket."""
    reading, crowds = set(), []

    async def summaries(page):
        if page.before is None:
            return Listing([], (1.0, ""))
        reading.add(page.tenant)
        await asyncio.sleep(0.6)
        crowds.append(len(reading))
        return Listing([], None)

    monkeypatch.setattr(listing, "PATIENCE_S", 0.5)
    replica, archive = SimpleNamespace(shards=[]), SimpleNamespace(summaries=summaries)
    room, queries = room_for_lists(), [ListJobs(str(n), None, None, 250) for n in range(10)]
    await asyncio.gather(*(list_jobs(q, replica, archive, AsyncMock(), room) for q in queries))
    assert crowds == [10] * 10


async def test_a_crowd_of_lists_takes_turns_and_lets_another_tenant_by():
    served, room = [], room_for_lists()

    async def summaries(page):
        await asyncio.sleep(0.001)
        served.append(page.tenant)
        return Listing([], None)

    replica, archive = SimpleNamespace(shards=[]), SimpleNamespace(summaries=summaries)
    queries = [ListJobs(tenant, None, None, 1000) for tenant in "a" * 50 + "b"]
    await asyncio.gather(*(list_jobs(q, replica, archive, AsyncMock(), room) for q in queries))
    assert served.index("b") < 6


async def listed_ids(ledger, query, archive=None):
    archive = archive or AsyncMock()
    archive.summaries.return_value = Listing([], None)
    replica = SimpleNamespace(
        shards=[SimpleNamespace(number=0, ledger=ledger, clock=lambda _: 400)]
    )
    jobs = await list_jobs(query, replica, archive, AsyncMock(), room_for_lists())
    return [job.id for job in jobs]


def ledger_of_calls(sessions, ended_s):
    """A job for each of `sessions`, named by its place. `ended_s` has those that ended."""
    ledger = Ledger()
    for n, name in enumerate(sessions):
        job = Accepted(n.to_bytes(16), str(n), "t", float(n), b"", tags=("a", session_tag(name)))
        ledger.apply(n + 1, Entry(1, 0.0, job))
    for n, time_s in ended_s.items():
        failure = Failed(n.to_bytes(16), "cancelled", "")
        ledger.apply(len(sessions) + n + 1, Entry(1, time_s, failure))
    return ledger


async def test_a_list_can_leave_out_jobs_that_ended_long_ago():
    ledger, archive = ledger_of_calls("sss", {1: 99.0, 2: 101.0}), AsyncMock()
    query = ListJobs("t", None, None, 9, ended_within_s=300)
    assert await listed_ids(ledger, query, archive) == ["2", "0"]
    assert archive.summaries.call_args.args[0].expired_through_s == {0: 100}


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(("name", "ids"), [("s", ["2", "0"]), ("ended", []), ("new", [])])
async def test_a_sessions_list_looks_at_no_other_live_job(monkeypatch, is_restored, name, ids):
    ledger = ledger_of_calls(["s", "s", "s", "ended", *["other"] * 50], {1: 1.0, 3: 1.0})
    ledger = Ledger(ledger.image(0)) if is_restored else ledger
    monkeypatch.setattr(listing, "acceptance", looks := Mock(wraps=listing.acceptance))
    assert await listed_ids(ledger, ListJobs("t", "unfinished", None, 9, session_tag(name))) == ids
    assert looks.call_count == len(ids)
