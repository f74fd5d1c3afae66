"""One partition's long steps leave the other partitions their slots, and overfill no server."""

import time
import zlib
from collections import Counter, defaultdict
from contextlib import contextmanager

import pytest
from support.job_calls import ended, job_in
from support.machines import machines_in
from support.model_servers import Gauge, many_servers
from support.scripted_server import HANG, HEAD, answering
from support.waiting import within

from keelhaul.config.schema import Cluster, Cost, Model

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
LONG = {"deadline_s": 3000, "timeout_s": 3000}


@contextmanager
def site(folder, partitions, workers=1):
    gauges = defaultdict(Gauge)
    with machines_in(folder, 1, cluster=Cluster(workers=workers, partitions=partitions)) as m:

        def answer(name, body):
            m.asked[name] += 1
            return gauges[name](body)

        m.asked, m.url_of = Counter(), many_servers(m, answer)
        yield m, gauges


def apply(m, **models):
    """Each model is its servers' names and their slots, and may have further settings."""
    m.models = tuple(
        Model(name, tuple(map(m.url_of, servers)), slots=slots, side_requests=False, **dict(*more))
        for name, (servers, slots, *more) in models.items()
    )
    m.apply_file(m.file(["n1"]))
    time.sleep(4)


def step(model, seconds):
    return [{"instruction": f"Take {seconds} s.", "models": [model]}]


def items(model, count, seconds):
    each = {"items": list(range(count))}
    return [{"for_each": each, "prompt": f"Take {seconds} s. {{{{item}}}}", "models": [model]}]


def start_long_steps(m, gauges, count, partitions):
    for _ in range(count):
        job_in(m, 0, partitions, step("only", 100), **LONG)
    assert within(10, lambda: gauges["a"].now == count)


def assert_short_jobs_complete(m, numbers=(1, 2, 3)):
    jobs = [job_in(m, number, 4, step("only", 0.2), timeout_s=20) for number in numbers]
    assert {ended(m, job)["status"] for job in jobs} == {"completed"}, "timed out beside idle slots"


@pytest.mark.parametrize("trigger", ["apply", "wide job"])
def test_steps_that_stay_behind_when_a_runner_joins_count_once(tmp_path, trigger):
    """J170."""
    with site(tmp_path, 4) as (m, gauges):
        apply(m, only=("a", 16), other=("b", 16))
        start_long_steps(m, gauges, 4, 4)
        m.start_runner("r1")
        m.wait_ready("r1")
        time.sleep(4)
        if trigger == "apply":
            apply(m, only=("a", 16), other=("bc", 16))
        else:
            job_in(m, 0, 4, items("other", 40, 0.5), **LONG)
            time.sleep(4)
        assert_short_jobs_complete(m)
        assert gauges["a"].most <= 16


def test_so_do_steps_on_slots_that_a_change_takes_away(tmp_path):
    with site(tmp_path, 4) as (m, gauges):
        apply(m, only=("a", 16))
        start_long_steps(m, gauges, 4, 4)
        apply(m, only=("a", 8))
        assert_short_jobs_complete(m)
        assert gauges["a"].most <= 8


def test_a_wide_job_of_long_items_does_not_starve_a_short_job(tmp_path):
    with site(tmp_path, 4) as (m, gauges):
        apply(m, only=("a", 16))
        for _ in range(2):
            job_in(m, 3, 4, step("only", 100), **LONG)
        job_in(m, 0, 4, items("only", 40, 100), **LONG)
        time.sleep(6)
        for number in 1, 1, 2, 2:
            job_in(m, number, 4, step("only", 100), **LONG)
        time.sleep(3)
        assert gauges["a"].most == m.asked["a"] == 16
        assert_short_jobs_complete(m, [3])
        # One item is closed for the short job, and the mock counts it until it next writes.
        assert gauges["a"].most_held(5) <= 16 and m.asked["a"] <= 18


def test_so_do_steps_from_before_a_growth_that_makes_slots_scarce(tmp_path):
    with site(tmp_path, 1, workers=2) as (m, gauges):
        apply(m, only=("a", 3))
        start_long_steps(m, gauges, 1, 1)
        assert m.run("repartition", "--partitions", 4, "--url", m.url("n1")).returncode == 0
        time.sleep(3)
        assert_short_jobs_complete(m)


@pytest.mark.parametrize("workers", [1, 3])
def test_slots_that_a_scarce_model_gains_are_used_beside_a_long_step(tmp_path, workers):
    """J181. With three workers the jobs move to another process, and the long step stays behind."""
    with site(tmp_path, 2, workers) as (m, gauges):
        apply(m, only=("a", 1))
        for number in [0, 1] * 3:
            job_in(m, number, 2, step("only", 100), **LONG)
        assert within(10, lambda: gauges["a"].now)
        apply(m, only=("a", 4))
        assert within(5, lambda: gauges["a"].now == 4), "slots stay idle"
        assert gauges["a"].most == 4


def test_a_wide_job_breaks_off_no_paid_step_of_a_model_that_it_does_not_use(tmp_path):
    paid = {"cost": Cost(3.0, 15.0), "budget_per_day": 50.0, "context_tokens": 128_000}
    with site(tmp_path, 2) as (m, gauges):
        apply(m, only=("a", 8), paid=("p", 32, paid))
        batch = job_in(m, 0, 2, items("paid", 12, 20), priority="background")
        time.sleep(4)
        assert gauges["p"].now == 12
        ended(m, job_in(m, 1, 2, items("only", 40, 0.5), **LONG))
        assert ended(m, batch, wait_s=60)["status"] == "completed"
        assert m.asked["p"] == 12, "paid requests were sent again"


def test_a_slot_that_all_took_turns_at_is_not_overfilled_when_one_gets_it(tmp_path):
    """B171."""
    with site(tmp_path, 2, workers=3) as (m, gauges):
        # After the change the first server is the second partition's, whatever the port.
        names = sorted("ab", key=lambda name: -zlib.crc32(m.url_of(name).encode()))
        apply(m, only=(names[:1], 1))
        job_in(m, 0, 2, step("only", 60), **LONG)
        assert within(10, lambda: gauges[names[0]].now)
        apply(m, only=(names, 1))
        for number in range(2):
            job_in(m, number, 2, step("only", 60), **LONG)
        assert gauges[names[0]].most_held(5) == 1


def test_a_silent_request_gets_a_rival_though_its_partition_has_one_slot(tmp_path):
    asked = []

    def answer(body):
        asked.append(body)
        return [HEAD, HANG] if len(asked) == 1 else answering("OK")

    pool, cluster = {"only": (2, {"slots": 1})}, Cluster(workers=1, partitions=2)
    with machines_in(tmp_path, 1, pool=pool, answer=answer, cluster=cluster) as m:
        time.sleep(5)
        status = ended(m, m.submit("n1", timeout_s=25), wait_s=40)["status"]
        assert len(asked) > 1, "it got no rival"
        assert status == "completed"


def test_added_servers_overfill_none_beside_a_scarce_model(tmp_path):
    with site(tmp_path, 4) as (m, gauges):
        # The new servers come first in the order of dealing, whatever the port.
        names = sorted("abcdefghi", key=lambda name: -zlib.crc32(m.url_of(name).encode()))
        apply(m, only=(names[:7], 6), large=("L", 2))
        for _ in range(110):
            m.submit("n1", steps=step("only", 60), **LONG)
        time.sleep(3)
        assert max(gauge.most for gauge in gauges.values()) <= 6
        apply(m, only=(names, 6), large=("L", 2))
        time.sleep(6)
        assert max(gauge.now for gauge in gauges.values()) <= 6, "servers are over their slots"


@pytest.mark.parametrize(("before", "after"), [(16, 4), (3, 1)])
def test_background_steps_give_way_after_slots_are_lowered(tmp_path, before, after):
    """J182. Their own model is scarce, or only the other one is."""
    with site(tmp_path, 4) as (m, gauges):
        apply(m, only=("a", before), large=("L", 2))
        for number in range(before):
            job_in(m, number % 4, 4, step("only", 100), priority="background")
        assert within(20, lambda: gauges["a"].now == before)
        apply(m, only=("a", after), large=("L", 2))
        assert_short_jobs_complete(m, [3])


def test_a_server_whose_slots_are_lowered_beside_a_scarce_model_is_not_blamed(tmp_path):
    """J183."""
    with site(tmp_path, 4) as (m, gauges):
        apply(m, only=("a", 16), large=("L", 2))
        for _ in range(16):
            ended(m, m.submit("n1", steps=step("only", 0.2)))
        start_long_steps(m, gauges, 4, 4)
        apply(m, only=("ab", 4), large=("L", 2))
        for _ in range(45):
            m.submit("n1", steps=step("only", 0.2))
            time.sleep(1)
            assert not [each for each in m.warnings("n1") if "failing" in each]


def test_servers_that_are_added_to_a_large_pool_serve_both_partitions(tmp_path):
    with site(tmp_path, 2) as (m, gauges):
        # The new servers come first in the order of dealing, whatever the port.
        names = sorted(map(str, range(72)), key=lambda name: -zlib.crc32(m.url_of(name).encode()))
        apply(m, only=(names[:64], 2))
        for number in range(128):
            job_in(m, number % 2, 2, step("only", 150), **LONG)
        assert within(20, lambda: sum(gauge.now for gauge in list(gauges.values())) == 128)
        apply(m, only=(names, 2))
        jobs = [job_in(m, number, 2, step("only", 0.2), timeout_s=20) for number in range(2)]
        statuses = {ended(m, job)["status"] for job in jobs}
        assert statuses == {"completed"}, "timed out beside idle slots"
