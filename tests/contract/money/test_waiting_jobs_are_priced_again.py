"""Jobs that only wait for a paid model's slot must leave the CPU to other tenants."""

import os
import time
from pathlib import Path
from random import Random

import pytest
from support.machines import machines_in
from support.waiting import within

from keelhaul.config.schema import Cluster, Cost

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
ONE_SLOT = {"slots": 1, "listed_only": True, "context_tokens": 10_000_000}
PAID = {**ONE_SLOT, "cost": Cost(input=0.0, output=1.0), "budget_per_day": 1000}


def cpu_s(pid):
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def cores_while_waiting(folder, fields):
    random, models = Random(1), {"idle": {"slots": 64}, "one": fields}
    words = [
        "".join(random.choices("бгджзилпфцчшыэюя", k=random.randint(2, 10))) for _ in range(3000)
    ]
    text = " ".join(random.choices(words, [1 / (rank + 1) for rank in range(3000)], k=30_000))
    step = {"instruction": "Take 300 s.", "models": ["one"], "max_tokens": 600}
    with machines_in(folder, 1, cluster=Cluster(workers=1, partitions=4), models=models) as m:

        def submit(number):
            body = {"steps": [step], "priority": "background"}
            return within(60, lambda: m.post("n1", f"{number} {text}", **body)[0] == 202)

        assert all(map(submit, range(200)))
        time.sleep(8)
        before_s = cpu_s(m.children["n1"].pid)
        time.sleep(8)
        return (cpu_s(m.children["n1"].pid) - before_s) / 8


def test_large_jobs_wait_for_a_paid_model_at_little_cost(tmp_path):
    cores = cores_while_waiting(tmp_path, PAID)
    assert cores < 0.4, f"{cores:.2f} cores are used for jobs that are only waiting"


@pytest.mark.control
def test_control_the_model_is_free(tmp_path):
    assert cores_while_waiting(tmp_path, ONE_SLOT) < 0.4
