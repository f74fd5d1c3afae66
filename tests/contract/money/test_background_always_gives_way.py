"""Once preemption has used up a paid model's allowance, a background step still gives way."""

import time

import pytest
from support.job_calls import accept, ended
from support.machines import Cluster, Machines
from support.model_servers import PAID, Gauge, chats, model, refusal
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def job(m, text, tokens=100, **fields):
    return accept(m, [{"instruction": "Answer.", "max_tokens": tokens}], text, **fields)["id"]


def assert_quick_jobs_complete(m, count):
    jobs = [job(m, "Quick.", timeout_s=25) for _ in range(count)]
    assert [ended(m, each, wait_s=45)["status"] for each in jobs] == ["completed"] * count


@pytest.mark.parametrize(
    ("fault", "is_preempted_before"),
    [
        ("dies", True),
        ("drained", True),
        pytest.param(None, True, marks=pytest.mark.control),
        pytest.param("dies", False, marks=pytest.mark.control),
    ],
)
def test_normal_jobs_get_the_last_slot(tmp_path, fault, is_preempted_before):
    with Machines(tmp_path) as m:
        servers = [m.add_server(), m.add_server()]
        fields = {**PAID, "budget_per_day": 5.0, "slots": 1}
        m.start("n1", file=m.file(["n1"], models=(model("m", *servers, **fields),)))
        m.wait_ready("n1")
        time.sleep(2)

        def batch_requests():
            return sum(len(chats(each, "Batch")) for each in servers)

        job(m, "Batch. Take 120 s.", 64_000, priority="background")
        assert within(15, batch_requests)
        if is_preempted_before:
            for each in [job(m, "Take 2 s."), job(m, "Take 2 s.")]:
                assert ended(m, each)["status"] == "completed"
            assert within(30, lambda: batch_requests() == 2)
        time.sleep(1)
        (other,) = [s for s in servers if "Batch" not in str([r.body for r in chats(s)[-1:]])]
        if fault == "dies":
            m.kill_server(other)
        elif fault == "drained":
            drained = model("m", *servers, draining=(other.url,), **fields)
            m.apply_file(m.file(["n1"], models=(drained,)))
        time.sleep(3)
        assert_quick_jobs_complete(m, 3)


@pytest.mark.parametrize("limits", [True, pytest.param(False, marks=pytest.mark.control)])
def test_normal_jobs_get_the_one_request_that_a_provider_allows(tmp_path, limits):
    gauge, is_limited = Gauge(), False

    def answer(body):
        if is_limited and gauge.now >= 1:
            return refusal(429, "Too many concurrent requests.")
        return gauge(body)

    with Machines(tmp_path, cluster=Cluster(workers=1)) as m:
        server = m.add_server(answer)
        paid = model("m", server, **{**PAID, "budget_per_day": 10.0, "slots": 2})
        m.start("n1", file=m.file(["n1"], models=(paid,)))
        m.wait_ready("n1")
        time.sleep(3)
        job(m, "Batch. Take 200 s.", 120_000, priority="background")
        assert within(15, lambda: chats(server, "Batch"))
        time.sleep(2)
        for each in [job(m, "Take 1 s.") for _ in range(8)]:
            ended(m, each)
        time.sleep(16)
        assert gauge.now == 1, "the background step has not started again"
        is_limited = limits
        assert_quick_jobs_complete(m, 6)
