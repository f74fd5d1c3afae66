"""`busy` is for overload (P4). An idle cluster takes a burst of appends, as it does of new jobs."""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import permutations

import pytest
from support.job_calls import accept, send
from support.machines import Machines

pytestmark = pytest.mark.heavy
NODES = ["n1", "n2", "n3"]


def check(folder, *, lag_s=0.025, as_jobs=False):
    def append(job_id):
        steps = [{"output": random.randbytes(150_000).hex()}]
        if as_jobs:
            return send(m, steps, node=door, open=True)[1].get("code")
        path = f"/v1/jobs/{job_id}/steps?from_step=2"
        return m.call(door, path, {"after": 1, "steps": steps})[1].get("code")

    with Machines(folder, relays=True) as m:
        m.start(*NODES, file=m.file(NODES))
        m.wait_ready(*NODES)
        ids = [accept(m, [{"output": "Begin."}], open=True)["id"] for _ in range(64)]
        for pair in permutations(NODES, 2):
            m.way(*pair).lag(lag_s)
        time.sleep(2)
        door = next(node for node in NODES if node != m.leader())
        with ThreadPoolExecutor(64) as threads:
            codes = Counter(threads.map(append, ids))
        assert codes == {None: 64}, codes


def test_a_burst_of_appends_passes_over_links_with_some_delay(tmp_path):
    check(tmp_path)


def test_control_new_jobs_of_that_size(tmp_path):
    check(tmp_path, as_jobs=True)
