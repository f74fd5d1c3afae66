"""A server that failed for a while and has recovered must get the steps that wait for its model.

Only a step shows that a `failing` server works again, and only its holder can send one.
"""

import time

import pytest
from support.job_calls import ended, job_in, partition
from support.machines import machines_in, unique_answer
from support.model_servers import chats, refusal
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

STEP = [{"instruction": "Take 0.2 s."}]


def story(folder, *, failed_in, later_in, slots=1, status=500):
    """Partition 1's server is dead. Partition 0's fails for a few seconds, and then works."""
    is_broken = [False]

    def answer(body):
        return refusal(status, "Restarting.") if is_broken[0] else unique_answer(body)

    pool = {"only": ([answer] * 2, {"slots": slots})}
    with machines_in(folder, 3, pool=pool, cluster=Cluster(workers=1, partitions=2)) as m:

        def states():
            return sorted(each["state"] for each in m.call("n1", "/v1/pool")[1]["servers"])

        assert ended(m, job_in(m, 0, 2, STEP))["status"] == "completed"
        # They are accepted now, and get their steps later, as an agent's jobs do.
        held = {0: [], 1: []}
        while min(map(len, held.values())) < 7:
            job_id = m.submit("n1", steps=[{"output": "Begin."}], open=True)
            held[partition(job_id, 2)].append(job_id)

        def go_on(number):
            more = {"after": 1, "steps": STEP, "close": True}
            reply = m.call("n1", f"/v1/jobs/{(job_id := held[number].pop())}/steps", more)
            assert reply[0] == 200, reply
            return job_id

        m.kill_server(next(each for each in m.pool["only"] if not chats(each)))
        assert within(20, lambda: "down" in states())
        if failed_in is not None:
            is_broken[0] = True
            jobs = [go_on(failed_in) for _ in range(6)]
            time.sleep(6)
            for job_id in jobs:
                m.call("n1", f"/v1/jobs/{job_id}/cancel", method="POST")
            is_broken[0] = False
        time.sleep(5)
        job = ended(m, go_on(later_in), wait_s=75)
        obstacle = m.call("n1", f"/v1/jobs/{job['id']}/timing")[1].get("obstacle")
        assert job["status"] == "completed", (job["status"], states(), obstacle)


def test_the_first_partition_saw_it_fail(tmp_path):
    story(tmp_path, failed_in=0, later_in=1)


def test_the_second_partition_saw_it_fail(tmp_path):
    story(tmp_path, failed_in=1, later_in=0)


def test_the_first_partition_saw_503s(tmp_path):
    story(tmp_path, failed_in=0, later_in=1, status=503)


def test_control_the_same_partition_saw_it_fail(tmp_path):
    story(tmp_path, failed_in=0, later_in=0)


def test_control_it_never_failed(tmp_path):
    story(tmp_path, failed_in=None, later_in=1)


def one_comes_back(folder, runners):
    """One partition. All six servers answer 503 for a while, and then the first works again."""
    working = set(range(6))

    def server(number):
        return lambda body: unique_answer(body) if number in working else refusal(503, "Loading.")

    pool = {"only": ([server(n) for n in range(6)], {"slots": 2})}
    with machines_in(folder, 3, pool=pool, runners=runners) as m:
        time.sleep(3)
        seen = []
        for turn in range(6):
            working.update(range(6))
            m.completed("n1", 24, f"round{turn}", steps=STEP)
            held = [m.submit("n1", steps=[{"output": "Begin."}], open=True) for _ in range(13)]
            working.clear()
            for job_id in held:
                more = {"after": 1, "steps": STEP, "close": True}
                assert m.call("n1", f"/v1/jobs/{job_id}/steps", more)[0] == 200
            time.sleep(6)
            for job_id in held[1:]:
                m.call("n1", f"/v1/jobs/{job_id}/cancel", method="POST")
            working.add(0)
            began = time.monotonic()
            seen.append((ended(m, held[0], wait_s=60)["status"], round(time.monotonic() - began)))
            if seen[-1][0] != "completed":
                break
        assert seen[-1][0] == "completed", seen


def test_another_runner_holds_the_server_that_came_back(tmp_path):
    one_comes_back(tmp_path, runners=3)


def test_control_no_runners(tmp_path):
    one_comes_back(tmp_path, runners=0)
