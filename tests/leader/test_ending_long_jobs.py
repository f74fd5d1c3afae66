"""Long open jobs that are overdue all end, and the cluster serves meanwhile."""

import http.client
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import machines_in

pytestmark = [pytest.mark.heavy, pytest.mark.timeout(500)]
JOBS, DUE_S = 800, 120
LOG = ("INFO worker heartbeat ok, queue empty\n" * 30_000)[:1_000_000]
JOB = {"input": "Find the fault.", "steps": [{"output": LOG}] * 7, "open": True, "tags": ["long"]}
BODY = json.dumps(JOB).encode()


def check(folder, *, together=False, outage=False):
    with machines_in(folder, 3) as m, ThreadPoolExecutor(30) as threads:
        due_at, followers = time.monotonic() + DUE_S, set(m.founders) - {m.leader()}

        def send(node):
            sent = 0
            while sent < JOBS / 2 and (left_s := due_at - time.monotonic()) > 8:
                link = http.client.HTTPConnection(m.api(node))
                # One by one, they take 40 s.
                timeout_s = left_s + (0 if together else sent / 10)
                link.request("POST", "/v1/jobs", BODY[:-1] + b', "timeout_s": %f}' % timeout_s)
                sent += link.getresponse().status == 202
                link.close()
            return sent

        def elections():
            return sum(m.log(node).count("took over a shard") for node in m.founders)

        def statuses_at(node):
            listed = m.call(node, "/v1/jobs?tag=long&limit=1000")[1].get("jobs", ())
            return Counter(job["status"] for job in listed)

        jobs = sum(threads.map(send, followers))
        time.sleep(max(due_at - 1 - time.monotonic(), 0))
        if outage:
            m.pause(*followers)
            time.sleep(42)
            m.resume(*followers)
            time.sleep(10)
        before, others = elections(), []
        for second in range(60):
            others.append(threads.submit(m.post, m.founders[second % 3], tenant="other"))
            time.sleep(1)
        answers, elected = Counter(each.result()[0] for each in others), elections() - before
        ended = next(filter(None, map(statuses_at, m.founders * 3)), None)
        seen = f"{jobs} jobs: {ended}; {elected} elections; another tenant's submits: {answers}"
        assert set(answers) == {202} and ended == {"failed": jobs}, seen


def test_long_jobs_time_out_together(tmp_path):
    check(tmp_path, together=True)


def test_long_jobs_fall_due_during_an_outage(tmp_path):
    check(tmp_path, outage=True)


def test_control_they_time_out_one_by_one(tmp_path):
    check(tmp_path)


def test_cancelling_a_tags_long_jobs_deposes_no_leader(tmp_path):
    with machines_in(tmp_path, 3) as m:
        for _ in range(250):
            while m.call("n1", "/v1/jobs", JOB)[0] != 202:
                time.sleep(0.2)
        time.sleep(3)
        before = [m.log(node).count("took over a shard") for node in m.founders]
        reply = m.call("n2", m.bounded("n2", "/v1/tags/long/cancel"), method="POST")
        after = [m.log(node).count("took over a shard") for node in m.founders]
        assert after == before, f"the lead moved, and the reply was {reply}"
