"""Three nodes under load with a real bucket, which answers nothing for the middle third of the run.

    python bucket.py FOLDER JOBS_PER_S SECONDS INPUT_CHARS [--no-bucket | --no-outage]

It prints what became of the jobs, what old jobs answered in the outage, what a node's disk holds
once `local_s` has passed, and how long it takes to read from the bucket. It needs SeaweedFS.
"""

import json
import random
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from keelhaul.config.schema import Cluster
from keelhaul.local.fetch import fetch
from keelhaul.sim.load.report import spread
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul_chaos.seaweed import running_seaweed

SPEED, LOCAL_S = 10, 20
# The log lets go of ended jobs at its next checkpoint.
SETTLED_S = 140


def get(url):
    status, body = fetch(url)
    assert status == 200, (url, status, body)
    return json.loads(body)


def feed(url):
    ids, page = [], {"more": True, "cursor": ""}
    while page["more"]:
        page = get(f"{url}/v1/ended?limit=1000&cursor={page['cursor']}")
        ids += [job["id"] for job in page["jobs"]]
    return ids


def timed(url):
    began = time.perf_counter()
    get(url)
    return time.perf_counter() - began


def on_disk(folder):
    return sum(512 * path.stat().st_blocks for path in folder.rglob("*"))


def run_load(stage, plan, gateway):
    url, answers = stage.cluster.urls[0], Counter()
    with LoadRun(plan) as load:
        load.wait_until(plan.duration_s / 3)
        if len(sys.argv) == 5:
            oldest = [job["id"] for job in get(f"{url}/v1/ended?limit=20")["jobs"]]
            gateway.pause()
            for _ in load.ticks(0.2, 2 * plan.duration_s / 3):
                node = random.choice(stage.cluster.urls)
                answers[fetch(f"{node}/v1/jobs/{random.choice(oldest)}")[0]] += 1
            gateway.resume()
            print("old jobs in the outage:", dict(answers))
        return load.report().total


def measure(folder, jobs_per_s, seconds, input_chars):
    spec = PoolSpec.sized(max(12, round(3 * jobs_per_s / SPEED)), speed=SPEED)
    with running_seaweed(folder / "seaweed") as seaweed:
        archive = None if "--no-bucket" in sys.argv else seaweed.settings(LOCAL_S)
        with staged(folder, spec, 3, cluster=Cluster(partitions=1), archive=archive) as stage:
            plan = stage.plan(jobs_per_s=jobs_per_s, duration_s=seconds, input_chars=input_chars)
            total, url = run_load(stage, plan, seaweed.gateway), stage.cluster.urls[0]
            fates = "offered", "completed", "busy", "unanswered", "failed", "lost", "broken"
            print({name: getattr(total, name) for name in fates})
            print("acknowledgements:", total.acknowledgement_s)
            print(f"all nodes' CPU: {1e3 * stage.nodes_cpu_s() / total.completed:.2f} ms a job")
            if len(sys.argv) > 5:
                return
            time.sleep(SETTLED_S)
            text = get(f"{url}/v1/status")["bucket"]["stored_bytes"]
            print(f"the bucket has {text / 1e6:.0f} MB, {text / total.completed:.0f} bytes a job")
            for data in map(stage.cluster.folder, stage.cluster.names):
                whole, stubs = on_disk(data), on_disk(data / "worker-0" / "archive")
                print(f"{data.name} holds {whole / text:.2%}, and its archive {stubs / text:.2%}")
            began, ids = time.perf_counter(), feed(url)
            assert len(set(ids)) == len(ids) == total.completed + total.failed
            print(f"the feed gives {len(ids) / (time.perf_counter() - began):.0f} jobs a second")
            reads = [timed(f"{url}/v1/jobs/{each}") for each in random.sample(ids, 300)]
            print("reading one job:", spread(reads))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
        measure(Path(folder), *map(int, sys.argv[2:5]))
