"""A sole voter's snapshot is from before a growth and a finalized upgrade, so it runs 0.6.0."""

import shutil

import pytest
from support.machines import Machines
from support.reconfiguring import change_to, statuses
from support.releases import release
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def put_back(tmp_path, *, finalizes):
    with Machines(tmp_path) as m:
        old_file = m.file(["n1"], "old")
        m.start("n1", file=old_file, command=release("0.6.0"))
        m.wait_ready("n1")
        m.stop("n1")
        shutil.copytree(m.folder("n1"), tmp_path / "snapshot")
        m.start("n1")
        m.wait_ready("n1")
        change_to(m, ["n1", "n2", "n3"], "n1")
        if finalizes:
            assert "Done" in m.run("finalize", "--url", m.url("n1")).stdout
        jobs = m.completed("n2", 3)
        m.kill("n1")
        shutil.rmtree(m.folder("n1"))
        (tmp_path / "snapshot").rename(m.folder("n1"))
        m.start("n1", file=old_file, command=release("0.6.0"))
        within(15, lambda: m.is_ready("n1"))
        within(5, lambda: False)
        found, (status, reply) = statuses(m, "n1", jobs), m.post("n1")
        at_n2 = status == 202 and m.call("n2", f"/v1/jobs/{reply['id']}")[0]
        assert 404 not in found and at_n2 != 404, f"n1 reads {found}, and its new job is {at_n2}"


def test_a_sole_voters_snapshot_does_not_serve_beside_its_finalized_cluster(tmp_path):
    put_back(tmp_path, finalizes=True)


@pytest.mark.control
def test_control_the_cluster_is_not_finalized(tmp_path):
    put_back(tmp_path, finalizes=False)
