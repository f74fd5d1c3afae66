"""The sampler, against partitions that are only lists."""

import time
from bisect import bisect_left
from random import Random

import pytest
from msgspec.structs import replace
from support.traced_traffic import traffic

from keelhaul.config.schema import Config, Model
from keelhaul.gateway import traffic as sampling
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.view import JobSummary
from keelhaul.membership.generations import Generations
from keelhaul.peers import requests
from keelhaul.planning.traces import SAMPLED_JOBS
from keelhaul.telemetry.counters import Counters
from keelhaul.telemetry.refusals import Refusals
from keelhaul.telemetry.vitals import VitalsRecorder

NOW = 1_800_000_000.0
TRACE = traffic().jobs[0]


@pytest.fixture(autouse=True)
def still_clock(monkeypatch):
    monkeypatch.setattr(time, "time", lambda: NOW)
    for pace in "_PAGE_S", "_READ_S":
        monkeypatch.setattr(sampling, pace, 0)


async def sample(*ages_by_partition, refused=(), taken=()):
    times = [sorted(NOW - age for age in ages) for ages in ages_by_partition]

    async def ask(partition, request, result):
        if isinstance(request, requests.IsTaken):
            return request.key_hash in taken
        if isinstance(request, requests.ReadTraces):
            traces = [replace(TRACE, created_at=float(at)) for at in request.job_ids]
            return [sampling.Traced(replace(t, tenant=partition), None, False) for t in traces]
        own = times[partition]
        end = bisect_left(own, request.before or (NOW + 1, ""), key=lambda at: (at, str(at)))
        found = own[max(bisect_left(own, request.created_since), end - request.limit) : end]
        return [JobSummary(str(at), "completed", "acme", at) for at in reversed(found)]

    count = len(times)
    known = Generations((count,), count)
    return await sampling.TrafficSampler(ask, known).sample(refused, float("inf"))


@pytest.mark.parametrize(
    "ages",
    [[], range(50), [*range(30), 200], range(2000, 2200)],
    ids=["none", "brief", "lull", "old"],
)
async def test_under_a_minute_of_recent_traffic_is_refused(ages):
    with pytest.raises(Problem, match="at least a minute") as raised:
        await sample(ages)
    assert raised.value.status == 409


async def test_traffic_that_has_stopped_keeps_its_rate():
    found = await sample(range(300, 400))
    assert (found.accepted, len(found.jobs), found.seconds) == (100, 100, 99)


async def test_busy_and_quiet_partitions_are_counted_exactly_and_sampled_alike():
    found = await sample([n / 400 for n in range(80_000)], [n / 100 for n in range(20_000)])
    assert found.accepted / found.seconds == pytest.approx(500, rel=0.001)
    assert 60 <= found.seconds < 100 and len(found.jobs) == SAMPLED_JOBS
    assert sum(job.tenant for job in found.jobs) / SAMPLED_JOBS == pytest.approx(0.2, abs=0.04)


async def test_a_refused_job_counts_once_wherever_it_was_tried_and_not_if_it_got_in():
    rng, processes = Random(1), [Refusals(), Refusals()]
    keys = [rng.randbytes(16) for _ in range(1000)]
    for number, key in enumerate(keys):
        for turn in range(3):
            processes[(number + turn) % 2].note(NOW - 90 + number / 20 + turn, key)
    assert sum((await sample(range(100), refused=processes)).refused) == pytest.approx(1000)
    found = await sample(range(100), refused=processes, taken=keys[::2])
    assert sum(found.refused) == pytest.approx(500, rel=0.2)
    processes[0].forget_old(NOW + 3600)
    assert processes[0] == Refusals()


def test_the_servers_are_averaged_over_the_traffics_time(monkeypatch):
    vitals = VitalsRecorder(Counters())
    for at, count in (0, 2), (75, 6), (200, 1):
        monkeypatch.setattr(time, "time", lambda at=at: NOW + at)
        vitals.observe(at, Config((), (Model("small", tuple(map(str, range(count)))),)))
    assert vitals.mean_servers("small", NOW, NOW + 100) == 3
