"""Past a limit new work gets `busy`, and accepted work goes on, by whichever way the text comes.

Nothing is killed, paused or cut off here.
"""

import time

import pytest
from support.floods import bystander, cluster, crowd, make_jobs, narrow, noise
from support.machines import unique_answer
from support.model_servers import said
from support.scripted_server import answering

pytestmark = [pytest.mark.heavy]


def assert_unharmed(harm):
    print(">>", harm)
    assert harm.errors <= harm.replies.total() / 50, harm
    assert not harm.steps_run_again, harm


def outputs(folder, size):
    """Eight small requests for 256 items each, on links of 20 Mbit/s."""

    def answer(body):
        return answering(noise(size)) if "Write part" in said(body) else unique_answer(body)

    step = {"prompt": "Write part {{item}}.", "for_each": {"items": list(range(256))}}
    with cluster(folder, relays=True, answer=answer) as m:
        narrow(m, 20)
        with bystander(m, m.leader()) as harm:
            for _ in range(8):
                m.post("n1", steps=[step], deadline_s=600, tenant="acme")
            time.sleep(20)
    assert_unharmed(harm)


def test_a_burst_of_large_outputs_stops_no_other_tenant(tmp_path):
    outputs(tmp_path, 30_000)


def test_control_small_outputs(tmp_path):
    outputs(tmp_path, 100)


def time_outs(folder, size):
    """1,500 waiting open jobs time out at one moment, on links of 20 Mbit/s."""
    with cluster(folder, relays=True) as m:
        due = time.monotonic() + 25

        def body():
            steps, left_s = [{"output": noise(size)}], due - time.monotonic()
            return {"input": "Go.", "steps": steps, "open": True, "timeout_s": left_s}

        make_jobs(m, 1500, body)
        narrow(m, 20)
        with bystander(m, m.leader()) as harm:
            time.sleep(due + 15 - time.monotonic())
    assert_unharmed(harm)


def test_jobs_that_time_out_together_stop_no_other_tenant(tmp_path):
    time_outs(tmp_path, 20_000)


def test_control_jobs_too_large_to_be_packed_again(tmp_path):
    time_outs(tmp_path, 26_000)


def appends(folder, size):
    """1,000 agents each append as soon as their last append is answered."""
    with cluster(folder, relays=True) as m:
        start = {"input": "Go.", "steps": [{"output": "Begun."}], "open": True}
        ids = make_jobs(m, 1000, lambda: start, wait=False, callers=30)
        leader, until = m.leader(), time.monotonic() + 20
        narrow(m, 20)

        async def agent(call, job_id):
            after, text = 1, noise(size)
            while time.monotonic() < until:
                path = f"/v1/jobs/{job_id}/steps?from_step={after}"
                status, _ = await call("POST", path, {"after": after, "steps": [{"output": text}]})
                if status == 200:
                    after, text = after + 1, noise(size)

        replies = crowd(m, leader, len(ids), agent, ids)
    print(">>", replies)
    assert replies.total() - replies["ok"] - replies["busy"] < replies.total() / 50, replies


def test_a_flood_of_small_appends_gets_busy(tmp_path):
    appends(tmp_path, 3800)


def test_control_appends_just_over_4_kib(tmp_path):
    appends(tmp_path, 4400)


def feedback(folder, size):
    """A tenant labels 200 ended jobs, on links of 100 Mbit/s."""
    with cluster(folder, relays=True, runners=1) as m:
        ids = make_jobs(m, 200, lambda: {"input": noise(size), "steps": [{"prompt": "Hello."}]})
        leader = m.leader()
        narrow(m, 100)

        async def label(call, job_id):
            await call("POST", f"/v1/jobs/{job_id}/feedback", {"correct": True})

        with bystander(m, leader) as harm:
            crowd(m, leader, 8, label, ids)
            time.sleep(10)
    assert_unharmed(harm)


def test_feedback_on_large_jobs_restarts_no_step(tmp_path):
    feedback(tmp_path, 1_000_000)


def test_control_feedback_on_small_jobs(tmp_path):
    feedback(tmp_path, 1000)
