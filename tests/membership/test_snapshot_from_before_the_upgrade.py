"""A sole voter's snapshot is from before a growth and an upgrade, so it runs 0.7.0."""

import secrets
import shutil

import pytest
from support.machines import Machines
from support.open_bugs import open_bug
from support.reconfiguring import change_to, statuses
from support.releases import release
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def put_back(tmp_path, *, retires_secret=False):
    with Machines(tmp_path, cluster=Cluster(secrets.token_hex(16), workers=1)) as m:
        old_file = m.file(["n1"], "old")
        m.start("n1", file=old_file, command=release("0.7.0"))
        m.wait_ready("n1")
        m.stop("n1")
        shutil.copytree(m.folder("n1"), tmp_path / "snapshot")
        m.start("n1")
        m.wait_ready("n1")
        change_to(m, ["n1", "n2", "n3"], "n1")
        if retires_secret:
            m.stop(*(nodes := ["n1", "n2", "n3"]))
            m.start(*nodes, file=m.file(nodes, cluster=Cluster(secrets.token_hex(16), workers=1)))
            m.wait_ready(*nodes)
        jobs = m.completed("n2", 3)
        m.kill("n1")
        shutil.rmtree(m.folder("n1"))
        (tmp_path / "snapshot").rename(m.folder("n1"))
        m.start("n1", file=old_file, command=release("0.7.0"))
        within(15, lambda: m.is_ready("n1"))
        within(5, lambda: False)
        found, (status, reply) = statuses(m, "n1", jobs), m.post("n1")
        at_n2 = status == 202 and m.call("n2", f"/v1/jobs/{reply['id']}")[0]
        assert 404 not in found and at_n2 != 404, f"n1 reads {found}, and its new job is {at_n2}"


def test_a_sole_voters_snapshot_does_not_serve_beside_its_upgraded_cluster(tmp_path):
    put_back(tmp_path)


@open_bug("L128", "n1 reads")
def test_nor_does_it_if_its_secret_has_been_retired(tmp_path):
    put_back(tmp_path, retires_secret=True)
