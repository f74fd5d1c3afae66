"""Runbook 08: the recovered node "lists the jobs up to the earliest time that `recover` printed".

The last disk is that of a leader that was paused, and woke after the others were gone.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from support.machines import Machines
from support.sick_disk import THREE

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(tmp_path, *, wakes):
    command = KEELHAUL
    with Machines(tmp_path) as m, ThreadPoolExecutor() as threads:
        m.start(*THREE, file=m.file(THREE), command=command)
        m.wait_ready(*THREE)
        old = m.completed("n1", 5)
        time.sleep(4)
        last = m.leader()
        others = [each for each in THREE if each != last]
        for _ in range(9):
            m.submit(last, "Take 3 s.")
        time.sleep(1)
        m.pause(last)
        time.sleep(5)
        new = m.completed(others[0], 10, "later")
        for job in old.values():
            assert m.call(others[0], f"/v1/jobs/{job['id']}", method="DELETE")[0] == 204
        confirmed_at = time.time()
        time.sleep(10)
        m.kill(*others)
        if wakes:
            threads.submit(m.post, last)
            time.sleep(0.3)
            m.resume(last)
            time.sleep(5)
        m.kill(last)
        done = m.run("recover", "--data", m.folder(last), command=command)
        assert done.returncode == 0, done.stderr
        m.start(last, file=m.file([last], "alone"), command=command)
        m.wait_ready(last)
        printed = re.search(r"last entry is of (.{19})", done.stdout)[1]
        late_s = datetime.fromisoformat(printed).replace(tzinfo=UTC).timestamp() - confirmed_at
        lost = sum(m.call(last, f"/v1/jobs/{job['id']}")[0] == 404 for job in new.values())
        back = sum(m.call(last, f"/v1/jobs/{job['id']}")[0] == 200 for job in old.values())
        assert late_s < 0 or not (lost or back), (
            f"{lost} of 10 jobs are lost and {back} of 5 deletions undone, all from over "
            f"{late_s:.0f} s before the printed time.\n{done.stdout}"
        )


def test_no_job_from_before_the_printed_time_is_lost(tmp_path):
    story(tmp_path, wakes=True)


def test_control_it_never_wakes(tmp_path):
    story(tmp_path, wakes=False)
