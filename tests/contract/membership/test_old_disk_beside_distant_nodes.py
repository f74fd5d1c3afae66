"""One old disk is within the fault model, also if it is from before nodes were added.

n1 was a cluster of one, and its machine is put back to a snapshot of then. n2 and n3 are up and in
reach all the time, but some way off.
"""

import shutil
import threading
import time

import pytest
from support.machines import machines_in
from support.reconfiguring import change_to, why_unready
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def put_back(tmp_path, round_trip_s):
    with machines_in(tmp_path, 1, relays=True) as m:
        old_file = m.file(["n1"], "old")
        m.completed("n1", 2, "early")
        m.stop("n1")
        shutil.copytree(m.folder("n1"), tmp_path / "snapshot")
        m.start("n1")
        m.wait_ready("n1")
        change_to(m, ["n1", "n2", "n3"], "n1")
        known = m.completed("n2", 1)["job-0"]["id"]
        m.kill("n1")
        for node in "n2", "n3":
            m.way("n1", node).lag(round_trip_s / 2, 100)
            m.way(node, "n1").lag(round_trip_s / 2, 100)
        m.completed("n2", 2, "later")
        shutil.rmtree(m.folder("n1"))
        (tmp_path / "snapshot").rename(m.folder("n1"))

        reads, accepted, stop = [], [], threading.Event()

        def read():
            while not stop.wait(0.02):
                reads.append(m.call("n1", f"/v1/jobs/{known}")[0])

        def submit():
            while not stop.wait(0.02):
                if (answer := m.post("n1"))[0] == 202:
                    accepted.append(answer[1]["id"])

        clients = [threading.Thread(target=each) for each in (read, submit)]
        for each in clients:
            each.start()
        m.start("n1", file=old_file)
        time.sleep(12)
        stop.set()
        for each in clients:
            each.join()
        within(15, lambda: m.is_ready("n1"))
        lost = [id for id in accepted if m.call("n2", f"/v1/jobs/{id}")[0] == 404]
        assert not lost and 404 not in reads, (
            f"{len(lost)} of {len(accepted)} accepted jobs are lost, and {reads.count(404)} reads "
            f"denied a job. n1 says: {why_unready(m, 'n1')}"
        )


@pytest.mark.parametrize("round_trip_s", [0.3, 2.0])
def test_an_old_disk_does_not_serve_alone_beside_distant_nodes(tmp_path, round_trip_s):
    put_back(tmp_path, round_trip_s)


@pytest.mark.control
def test_control_the_nodes_are_near(tmp_path):
    put_back(tmp_path, 0.002)
