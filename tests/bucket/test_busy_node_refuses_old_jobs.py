"""docs/guarantees.md: "A connected majority serves every request", and older jobs are as available
as the bucket. docs/bucket.md: reading an old job is only "slower".

One node shares one core with busy programs, and 40 callers list or read older jobs. The control has
the same load, with the jobs still on disk. The numbers depend on the core: 8 listers were too few.
"""

import math
import os
import subprocess
import sys
import time
from collections import Counter

import pytest
from support.faulty_bucket import NEEDS_WEED, only_in_the_bucket
from support.machines import machines_in
from support.open_bugs import open_bug
from support.waiting import repeating

from keelhaul.config.schema import Cluster
from keelhaul.local.processes import KEELHAUL
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.alone, NEEDS_WEED]
CLUSTER = Cluster(workers=1, partitions=4, retention_s=3600)
SPIN = "import time\nuntil = time.time() + 40\nwhile time.time() < until: pass"
BUSY_PROGRAMS, LISTERS, READERS = 6, 24, 16
# A list that runs out of time names the step that it had reached, which is a matter of chance.
# Any other refusal, such as one that blames the bucket, is not the known fault.
CROWDED_OUT = (
    "Requests arrive faster than this node can serve",
    "This node has too many lists to make",
    "This node's ended jobs could not be read in time",
    "This node could not read older jobs in time",
    "Too many other jobs were in the way",
)


def read_on_a_full_core(tmp_path, local_s):
    with (
        running_seaweed(tmp_path / "seaweed") as seaweed,
        machines_in(tmp_path, 1, cluster=CLUSTER, archive=seaweed.settings(local_s)) as m,
    ):
        with repeating(lambda: m.submit("n1", tags=["old"]), threads=4, pause_s=0.03) as jobs:
            time.sleep(25)
        only_in_the_bucket(m, ["n1"] * (not local_s), [jobs[-1][2]])
        pinned = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
        m.stop("n1")
        m.start("n1", command=[*pinned, *KEELHAUL])
        m.wait_ready("n1")
        argv = [*pinned, sys.executable, "-c", SPIN]
        busy = [subprocess.Popen(argv, start_new_session=True) for _ in range(BUSY_PROGRAMS)]
        try:
            with (
                repeating(lambda: m.call("n1", "/v1/jobs?tag=old&limit=250"), LISTERS) as lists,
                repeating(lambda: m.call("n1", f"/v1/jobs/{jobs[0][2]}"), READERS) as reads,
            ):
                time.sleep(25)
        finally:
            for each in busy:
                each.kill()
                each.wait()
        listed, read = (
            Counter((status, body.get("detail", "")[:60]) for *_, (status, body) in calls)
            for calls in (lists, reads)
        )
        assert set(read) == {(200, "")}, f"Expected only 200 for reads, and got {read}"
        crowded = [each for each in listed if each[0] == 503 and each[1].startswith(CROWDED_OUT)]
        assert set(listed) - set(crowded) == {(200, "")}, f"Expected only 200, and got {listed}"
        assert not crowded, f"Lists were crowded out: {listed}"


@open_bug("C125", "Lists were crowded out", always=False)
def test_a_busy_node_serves_the_jobs_of_a_sound_bucket(tmp_path):
    read_on_a_full_core(tmp_path, local_s=0)


def test_control_the_jobs_are_still_on_disk(tmp_path):
    read_on_a_full_core(tmp_path, local_s=math.inf)
