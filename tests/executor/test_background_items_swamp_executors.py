"""A batch of background jobs must not cost normal jobs their running steps.

docs/batches.md: a background job "runs on capacity that normal jobs leave", and such jobs slow
normal requests "by about 2%". docs/guarantees.md: running steps start again only when their
executor is lost. Here nothing is killed, paused or cut off.
"""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import said
from support.scripted_server import DONE, END, HEAD, delta, finish, framed

pytestmark = [pytest.mark.heavy]

JOBS, SECONDS = 1200, 60
ITEMS = [f"f{number}" for number in range(256)]


def answer(body):
    yield HEAD
    for _ in range(10 if "Batch" in said(body) else SECONDS if "essay" in said(body) else 0):
        yield framed(delta(uuid.uuid4().hex[:6] + " "))
        yield 1.0
    yield framed(delta("Done.") + finish() + DONE) + END


def memory_mib(machines):
    pids = [child.pid for child in machines.children.values()]
    return sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids) // 256


def run(folder, step):
    models = {"only": ([answer] * 16, {"slots": 64, "side_requests": False})}
    with machines_in(folder, 3, pool=models) as machines:
        essays = [f"Write essay {number}." for number in range(12)]
        for text in essays:
            machines.submit("n1", input=text, steps=[{}], deadline_s=300)
        until, before_mib = time.monotonic() + SECONDS, memory_mib(machines)
        body = {"input": "Batch", "priority": "background", "tenant": "batch", "steps": [step] * 2}

        def feed(_):
            return time.monotonic() < until and bool(machines.submit("n1", **body))

        slowest_s = most_mib = 0
        with ThreadPoolExecutor(8) as threads:
            fed = threads.map(feed, range(JOBS))
            while (began := time.monotonic()) < until:
                ended(machines, machines.submit("n2", input="Hello.", steps=[{}]), "n2", wait_s=30)
                slowest_s = max(slowest_s, time.monotonic() - began)
                most_mib = max(most_mib, memory_mib(machines))
                time.sleep(0.2)
        sent = [said(r.body) for server in machines.pool["only"] for r in server.requests if r.body]
        runs = [sum(text in each for each in sent) for text in essays]
        facts = (
            f"Beside {sum(fed)} background jobs, the normal steps ran {runs} times. An instant job "
            f"took up to {slowest_s:.1f} s. The nodes grew from {before_mib} to {most_mib} MiB."
        )
        print(">>", facts)
        assert runs == [1] * len(essays), f"Each normal step should run once. {facts}"


def test_background_jobs_with_items_restart_no_normal_step(tmp_path):
    run(tmp_path, {"needs": [], "for_each": {"items": ITEMS}})


def test_control_jobs_of_the_same_size_without_items(tmp_path):
    run(tmp_path, {"needs": [], "instruction": " ".join(ITEMS)})
