"""How long an upgrade pauses work, and how work goes while any archive is converted.

    python benchmarks/upgrade/pause.py OLD_KEELHAUL NEW_FOLDER COUNT

A lone node keeps COUNT small jobs in one partition, which that release's own code has stored.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from keelhaul.config.schema import Cluster
from keelhaul.local.fetch import fetch
from keelhaul.local.processes import KEELHAUL
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

FILL = """
import pathlib, sys
from keelhaul_chaos.faults.ageing import add_ended_jobs, cancelled_job
print(*add_ended_jobs([pathlib.Path(sys.argv[1])], cancelled_job(100), int(sys.argv[2])))
"""
JOB = json.dumps({"input": "Why?", "steps": [{"instruction": "Think."}]}).encode()


def main(earlier: Path, folder: Path, count: str) -> None:
    folder.mkdir()
    spec, settings = PoolSpec.sized(12, speed=10), Cluster(workers=1)
    with staged(folder, spec, 1, command=[str(earlier)], cluster=settings) as stage:
        cluster, data, url = stage.cluster, stage.cluster.folder("n1"), stage.cluster.url("n1")
        cluster.stop()
        fill = [earlier.with_name("python"), "-c", FILL, data, count]
        ids = subprocess.check_output(list(map(str, fill)), text=True).split()
        cluster.start(vouch=True)
        cluster.wait_ready(timeout_s=600)
        began = time.monotonic()
        cluster.stop()
        for path in filter(Path.is_file, data.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        cluster.command = KEELHAUL
        cluster.start()
        cluster.wait_ready(timeout_s=600)
        assert fetch(f"{url}/v1/jobs", JOB)[0] == 202
        print(f"work paused for {time.monotonic() - began:.1f} s, with a cold cache", flush=True)
        with LoadRun(stage.plan(jobs_per_s=20, duration_s=36_000)) as load:
            while (data / "worker-0" / "archive.old").exists():
                ids.append(job_id := ids.pop(len(ids) // 2))
                assert (reply := fetch(f"{url}/v1/jobs/{job_id}"))[0] == 200, reply
                time.sleep(0.2)
            seen = load.so_far()
        print(f"converted after {time.monotonic() - began:.0f} s")
        print(f"meanwhile {seen.completed} completed, {seen.busy} busy, {seen.lost} lost")
        print(f"acknowledgements: {seen.acknowledgement_s}")
        assert all(fetch(f"{url}/v1/jobs/{job_id}")[0] == 200 for job_id in ids)
        rows = json.loads(fetch(f"{url}/v1/report?by=tenant&since_s=1e9")[1])["rows"]
        assert [row["ended"] for row in rows if row["name"] == "old"] == [int(count)]


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]).resolve(), sys.argv[3])
