from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.records import Accepted, Entry, Failed, StepDone
from keelhaul.node.requests import ListJobs
from keelhaul.node.serving.listing import list_jobs

STATUSES = ("accepted", "in_progress", "completed", "failed")


@pytest.mark.parametrize("status", [None, *STATUSES])
@pytest.mark.parametrize("tenant", [None, "t1"])
async def test_pages_hold_every_job_once_in_order_though_clocks_tie_or_disagree(status, tenant):
    shards = [SimpleNamespace(number=number, ledger=Ledger()) for number in range(3)]
    jobs = []
    for n in range(200):
        slot, at = n.to_bytes(16), float(n * 7 % 10)
        job = Accepted(slot, f"job_{n:03}", f"t{n % 5}", at, b"")
        then = [None, StepDone(slot, 0, False, b""), StepDone(slot, 0, True, b"")]
        for record in job, [*then, Failed(slot, "cancelled", "")][n % 4]:
            shards[n % 3].ledger.apply(n, Entry(1, 0.0, record))
        if tenant in (None, job.tenant) and status in (None, STATUSES[n % 4]):
            jobs.append((at, job.job_id))
    replica, archiver = SimpleNamespace(shards=shards), AsyncMock(**{"scan.return_value": []})
    owners = AsyncMock(**{"catch_up.return_value": None})
    listed = [None]
    while page := await list_jobs(
        ListJobs(tenant, status, listed[-1], 3), replica, archiver, owners
    ):
        listed += [(job.created_at, job.id) for job in page]
    assert listed[1:] == sorted(jobs, reverse=True) != []
