"""A limit applies to what a request becomes, and one job never holds up a process's heartbeats."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.bystander import CAP_MIB
from support.floods import bystander, cluster, crowd, make_jobs
from support.machines import unique_answer
from support.model_servers import said, taking
from support.scripted_server import DONE, END, HEAD, answering, delta, finish, framed

pytestmark = [pytest.mark.heavy]

SERVER = {"slots": 64, "side_requests": False, "context_tokens": 10_000_000}
ITEMS = {"needs": [], "for_each": {"items": list(range(256))}}


def reads(folder, suffix):
    """300 callers read one ended job of 4,096 items at a runner."""
    job = {"input": "Go.", "steps": [ITEMS] * 16, "deadline_s": 900}
    with cluster(folder, runners=1) as m:
        (job_id,) = make_jobs(m, 1, lambda: job)

        async def read(call, _):
            await call("GET", f"/v1/jobs/{job_id}{suffix}")

        with bystander(m, m.follower()) as harm:
            replies = crowd(m, "r1", 300, read, itertools.count(), 12)
    print(">>", replies, harm)
    assert harm.replies["ok"] > 80 and harm.frozen_s < 3 and not harm.steps_run_again, harm


def test_a_crowd_that_asks_for_a_wide_jobs_timing_holds_up_no_other_tenant(tmp_path):
    reads(tmp_path, "/timing")


def test_control_a_crowd_that_reads_the_job(tmp_path):
    reads(tmp_path, "")


def large_inputs(folder, step):
    """30 jobs of 7 MB each, which is a sixth of a partition's limit."""

    def answer(body):
        if len(body["messages"][0]["content"]) < 1000:
            return unique_answer(body)
        # The server would keep it.
        body["messages"].clear()
        return answering("Done.")

    job = {"input": "word " * 1_400_000, "steps": [step] * 2, "deadline_s": 900}
    with cluster(folder, pool={"only": ([answer] * 16, SERVER)}) as m, bystander(m, "n2") as harm:
        make_jobs(m, 30, lambda: job, wait=False)
        time.sleep(12)
    print(">>", harm)
    assert harm.peak_mib < CAP_MIB, harm


def test_items_do_not_multiply_a_large_input_past_the_limits(tmp_path):
    large_inputs(tmp_path, ITEMS)


def test_control_the_same_large_input_without_items(tmp_path):
    large_inputs(tmp_path, {})


def fan_out(folder, tenants):
    """1,000 small jobs each write a plan of 256 items, and then run two steps for each."""

    def answer(body):
        if "Plan." not in said(body):
            yield from taking(10) if "Batch" in said(body) else unique_answer(body)
            return
        yield HEAD + framed(delta("["))
        items = list(range(256))
        while time.monotonic() < due:
            yield framed(delta(f"{items.pop()},"))
            yield 2.0
        yield framed(delta(str(items)[1:]) + finish() + DONE) + END

    step = {"needs": ["plan"], "prompt": "Batch {{item}}", "for_each": {"step": "plan"}}
    job = {"steps": [{"name": "plan", "prompt": "Plan."}, step, step], "deadline_s": 800}
    with cluster(folder, pool={"only": ([answer] * 16, SERVER)}) as m, bystander(m, "n2") as harm:
        due = time.monotonic() + 10
        with ThreadPoolExecutor(8) as threads:
            threads.map(lambda n: m.post("n1", tenant=f"t{n % tenants}", **job), range(1000))
        time.sleep(max(due + 25 - time.monotonic(), 0))
    print(">>", harm)
    assert harm.peak_mib < 400, harm


def test_many_tenants_together_keep_to_the_limit_on_branches(tmp_path):
    fan_out(tmp_path, 1000)


def test_control_the_same_branches_of_one_tenant(tmp_path):
    fan_out(tmp_path, 1)
