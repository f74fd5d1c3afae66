"""New open jobs stop at 75% of the memory, and other jobs may use the rest."""

import threading
import time
from collections import Counter

import pytest
from support.machines import machines_in

pytestmark = pytest.mark.heavy
LARGE = {"input": "a" * (7 << 20), "steps": [{"prompt": "Take 200 s."}], "open": True}
SMALL = {"input": "q", "steps": [{"output": "x"}]}


def check(folder, askers):
    with machines_in(folder, 1) as m:
        while "text of this tenant" not in m.call("n1", "/v1/jobs", LARGE)[1].get("detail", ""):
            pass
        time.sleep(3)
        is_over = threading.Event()

        def ask_for_open_jobs():
            while not is_over.wait(0.02):
                m.call("n1", "/v1/jobs", SMALL | {"open": True})

        for _ in range(askers):
            threading.Thread(target=ask_for_open_jobs, daemon=True).start()
        time.sleep(1)
        statuses = Counter()
        for _ in range(40):
            statuses[m.call("n1", "/v1/jobs", SMALL)[0]] += 1
            time.sleep(0.1)
        is_over.set()
        assert statuses == {202: 40}


def test_refusals_of_open_jobs_spare_closed_ones(tmp_path):
    check(tmp_path, askers=4)


def test_control_nobody_asks_for_open_jobs(tmp_path):
    check(tmp_path, askers=0)
