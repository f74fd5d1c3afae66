"""A runner's clients get a node's promises while the nodes behind it die, pause and return."""

import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.local_cluster import eventually, running_cluster
from support.mock_cluster import ask

STEPS = [{"instruction": "Answer.", "max_tokens": 20}] * 2


class Clients:
    """Each submits a job, waits for it and reads an older one, all at the runner."""

    def __init__(self, url):
        self.url, self.numbers, self.stop = url, itertools.count(), threading.Event()
        self.ids, self.versions, self.statuses = {}, {}, []

    def timed(self, path, body=None, wait_s=0, **options):
        began = time.monotonic()
        status, text = ask(self.url + path, body, **options)
        assert time.monotonic() - began < 10 + wait_s
        self.statuses.append(status)
        return status, json.loads(text)

    def read(self, job_id, wait_s):
        seen = self.versions.get(job_id, 1)
        status, job = self.timed(f"/v1/jobs/{job_id}?wait={wait_s}", wait_s=wait_s)
        assert status in (200, 503)
        if status == 200:
            assert job["version"] >= seen
            self.versions[job_id] = max(job["version"], self.versions.get(job_id, 1))

    def work(self):
        while not self.stop.wait(0.02):
            number = next(self.numbers)
            job, key = {"input": "Why?", "steps": STEPS, "metadata": {"n": number}}, number % 2
            status, reply = self.timed("/v1/jobs", job, key=str(number) if key else None)
            self.ids[number] = reply["id"] if status < 300 else status
            if status < 300:
                self.read(reply["id"], 0.2)
                self.read(reply["id"], 0)

    def make_progress(self, jobs=20):
        def accepted():
            return sum(isinstance(job_id, str) for job_id in list(self.ids.values()))

        wanted = accepted() + jobs
        eventually(lambda: accepted() >= wanted, 60)


def test_no_false_refusal_no_second_job_and_no_read_backward(tmp_path):
    with (
        running_cluster(tmp_path, nodes=5, speed=40) as (cluster, _),
        ThreadPoolExecutor(6) as pool,
    ):
        cluster.wait_ready(runner := cluster.start_runner())
        clients = Clients(cluster.url(runner))
        working = [pool.submit(clients.work) for _ in range(6)]
        try:
            clients.make_progress()
            nodes = json.loads(ask(f"{clients.url}/v1/status")[1])["nodes"]
            ranked = sorted(nodes, key=lambda node: -node["load"]["shards_led"])
            leader, paused, third = (node["name"] for node in ranked[:3])
            cluster.kill(leader)
            cluster.pause(paused)
            clients.make_progress(100)
            assert set(clients.statuses) <= {200, 202}, "a majority was up throughout"
            cluster.pause(third)
            eventually(lambda: 503 in clients.statuses)
            cluster.resume(paused, third)
            clients.make_progress()
        finally:
            clients.stop.set()
        for work in working:
            work.result()
        listed = json.loads(ask(f"{clients.url}/v1/jobs?limit=1000")[1])["jobs"]
        jobs = [clients.timed(f"/v1/jobs/{job['id']}?wait=60", wait_s=60)[1] for job in listed]
    made = {job["metadata"]["n"]: job["id"] for job in jobs}
    assert len(made) == len(jobs) and {job["status"] for job in jobs} == {"completed"}
    for number, outcome in clients.ids.items():
        assert outcome == 504 or made.get(number, 503) == outcome
