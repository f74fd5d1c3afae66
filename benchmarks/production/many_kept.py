"""Reports, and lists by tag and by outcome, on a real node that keeps 20 million jobs, under load.

    python benchmarks/production/many_kept.py FOLDER [JOBS]

The API would take hours to fill a node, so rows go straight into its archive. They are spread over
a day and over 40 pairs of tenant and workflow, and hold only what reports and lists read. FOLDER
needs 400 bytes for each job, and a second run uses it as it is.
"""

import json
import random
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from keelhaul.config.schema import Cluster
from keelhaul.gateway.naming import new_job_id, random_key_hash, verdict_key_hash
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.records import Entry, Facts, Verdict
from keelhaul.jobs.row import Row
from keelhaul.local.fetch import fetch
from keelhaul.sim.load.run import run_load
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul_chaos.faults import ageing

DAY_S, BATCH = 86_400, 10_000
LATE_EVERY, WRONG_EVERY = 1000, 100_000
TAG = "student 7"


def running(folder):
    spec = PoolSpec.sized(24, servers_per_process=24, speed=2)
    return staged(folder, spec, 1, cluster=Cluster(retention_s=30 * DAY_S))


def fill(folder, jobs):
    with running(folder) as stage:
        stage.cluster.stop()
    disk = ageing.open_disk(stage.cluster.folder("n1"), 0)
    log, began_at, counts, tagged = disk.replica.shards[0].log, time.time() - DAY_S, Counter(), []
    late, wrong = [], []
    for after in range(0, jobs, BATCH):
        rows = []
        for number in range(after + 1, after + BATCH + 1):
            key_hash, at_s, group = random_key_hash(), DAY_S * number / jobs, random.randrange(40)
            if number % WRONG_EVERY == 3:
                job, index = rows[-1], log.last_index + number
                verdict = Verdict(False, job.ended_s, job.workflow, "", job.job_id, job.created_at)
                key_hash = verdict_key_hash(job.key_hash, job.job_id)
                rows.append(Row(index, key_hash, job.ended_s, tenant=job.tenant, facts=verdict))
                wrong.append(job.job_id)
                continue
            took_ms, trial = int(random.lognormvariate(9, 1)), "old" * (number % 20 == 0)
            facts = Facts(
                f"w{group % 8}", took_ms, number % LATE_EVERY > 0, {"small": 9, "large": 9}, trial
            )
            tags = (f"student {number // 10 % 10_000}",) if number % 10 == 0 else ()
            listed = new_job_id(key_hash), f"t{group // 8}", False, began_at + at_s, facts, tags
            rows.append(
                Row(log.last_index + number, key_hash, log.last.time_s + at_s, b"x", *listed)
            )
            counts[facts.workflow] += 1
            late += [rows[-1].job_id] * (not facts.on_time)
            tagged += [rows[-1].job_id] * (TAG in tags)
        disk.archive.store_at_length(RowRange(0, rows, rows[-1].index))
    ageing.skip_to(disk, [rows[-1].index], [Entry(log.last.term, rows[-1].ended_s)])
    (folder / "expected.json").write_text(
        json.dumps([counts, tagged[::-1][:1000], late, wrong, began_at])
    )


def keep_asking(url, is_right, times, stop):
    while not stop.is_set():
        began = time.perf_counter()
        status, body = fetch(url, timeout_s=20)
        times.append(time.perf_counter() - began)
        if status != 200 or not is_right(json.loads(body)):
            print(f"WRONG: {status} {body[:200]}")
        time.sleep(1)


def measure(folder):
    counts, tagged, late, wrong, began_at = json.loads((folder / "expected.json").read_text())
    noon = began_at + DAY_S / 2 + 0.001

    def lists_of(ids):
        """The newest of the first half. A search that runs out of time gives a shorter page."""
        wanted = ids[: len(ids) // 2][::-1]

        def is_right(reply):
            found = [job["id"] for job in reply["jobs"]]
            if len(found) < 50:
                print(f"  a page of {len(found)}")
            return reply["next_cursor"] and found == wanted[: len(found)]

        return is_right

    questions = {
        f"jobs?late=true&created_before={noon}": lists_of(late),
        f"jobs?correct=false&created_before={noon}": lists_of(wrong),
        f"report?created_before={noon}": lambda reply: len(reply["rows"]) == 8,
        f"report?by=workflow&since_s={2 * DAY_S}": lambda reply: (
            counts.items() <= {row["name"]: row["ended"] for row in reply["rows"]}.items()
        ),
        f"jobs?limit=1000&tag={TAG.replace(' ', '%20')}": lambda reply: (
            [job["id"] for job in reply["jobs"]] == tagged
        ),
    }
    with running(folder) as stage:
        run_load(stage.plan(duration_s=30, drain_s=10))
        for is_asked in (False, True) * 3:
            stop, times, url = (
                threading.Event(),
                {path: [] for path in questions},
                stage.cluster.urls[0],
            )
            askers = [
                threading.Thread(
                    target=keep_asking, args=(f"{url}/v1/{path}", check, times[path], stop)
                )
                for path, check in questions.items()
                if is_asked
            ]
            for asker in askers:
                asker.start()
            report = run_load(stage.plan(duration_s=15, drain_s=5))
            stop.set()
            for asker in askers:
                asker.join()
            print("acknowledgements", report.total.acknowledgement_s, report.examples)
            for path, took in times.items() if is_asked else ():
                print(f"  {path}: {len(took)} times, {min(took):.3f} to {max(took):.3f} s")


if __name__ == "__main__":
    place = Path(sys.argv[1])
    if not (place / "expected.json").exists():
        place.mkdir(parents=True)
        fill(place, int(sys.argv[2]) if len(sys.argv) > 2 else 20_000_000)
    measure(place)
