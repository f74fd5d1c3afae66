"""A step that names no model never waits for the strong slot, but needs it as much (P7, P62)."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from random import Random

import pytest
from support.job_calls import ended, job_in, partition
from support.machines import machines_in, unique_answer
from support.model_servers import PAID, chats, chunk, said
from support.scripted_server import DONE, END, HEAD, framed
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def scored(name, seconds):
    """Only the answers of `small` are wrong, and their scores say so."""
    rng = Random(1)

    def answer(body):
        if "Take" in said(body):
            return unique_answer(body)
        score = rng.uniform(0.02, 0.1) if name == "small" else rng.uniform(0.9, 0.99)
        last = chunk(name, None, "stop", quality_score=score)
        return [HEAD, framed(chunk(name, {"content": "42"})), seconds, framed(last + DONE), END]

    return answer


@contextmanager
def two_partitions(folder, other="small"):
    large = {"large": ([scored("large", 0.1)] * 2, {"slots": 1})}
    rest = {other: ([scored(other, 0.3)], {"slots": 32, **(PAID if other == "paid" else {})})}
    pool = large | rest if other == "paid" else rest | large
    with machines_in(folder, 1, pool=pool, cluster=Cluster(workers=1, partitions=2)) as m:
        yield m


def kill(m, server):
    m.kill_server(server)
    servers = lambda: m.call("n1", "/v1/pool")[1]["servers"]  # noqa: E731
    assert within(20, lambda: any(each["state"] == "down" for each in servers()))


@pytest.mark.parametrize("other", ["small", "paid"])
def test_a_background_batch_leaves_the_last_strong_slot_to_normal_jobs(tmp_path, other):
    with two_partitions(tmp_path, other) as m:
        ended(m, job_in(m, 0, 2, [{"instruction": "Whose?", "models": ["large"]}]))
        kill(m, next(each for each in m.pool["large"] if not chats(each)))

        def models(count):
            steps = [{"instruction": "Answer."}]
            jobs = [ended(m, job_in(m, 0, 2, steps, deadline_s=60)) for _ in range(count)]
            return Counter(job["steps"][-1]["model"] for job in jobs)

        models(30)
        batch = {"for_each": {"items": list(range(200))}, "prompt": "Take 2 s. {{item}}"}
        job_in(m, 1, 2, [batch | {"models": ["large"]}], priority="background")
        time.sleep(3)
        assert models(40)["large"] >= 20


def test_each_partition_gets_turns_at_the_last_strong_slot(tmp_path):
    with two_partitions(tmp_path) as m:

        def one():
            job = ended(m, m.submit("n1", steps=1, deadline_s=60))
            return partition(job["id"], 2), job["steps"][0]["model"]

        def traffic(count, rate):
            sent = []
            with ThreadPoolExecutor(32) as threads:
                for _ in range(count):
                    time.sleep(1 / rate)
                    sent.append(threads.submit(one))
            return Counter(each.result() for each in sent)

        traffic(60, 5)
        kill(m, m.pool["large"][0])
        time.sleep(2)
        seen = traffic(120, 4)
        assert all(seen[number, "large"] > seen[number, "small"] / 5 for number in (0, 1)), seen


def test_a_background_step_takes_a_slot_that_normal_steps_may_use_but_do_not(tmp_path):
    with two_partitions(tmp_path) as m:
        ended(m, job_in(m, 0, 2, [{"instruction": "Whose?", "models": ["large"]}]))
        kill(m, next(each for each in m.pool["large"] if not chats(each)))
        ended(m, job_in(m, 0, 2, [{"instruction": "Answer."}]))
        time.sleep(2)
        job = job_in(
            m, 1, 2, [{"instruction": "Answer.", "models": ["large"]}], priority="background"
        )
        status = ended(m, job, wait_s=10)["status"]
        assert status == "completed", f"a step of 0.1 s is {status} after 10 s beside an idle slot"
