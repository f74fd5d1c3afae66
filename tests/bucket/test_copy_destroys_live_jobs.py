"""docs/guarantees.md: an acknowledged job is never lost, and 404 means never accepted, another
tenant's, deleted or past retention. The manual warns of both triggers, and has no guard.
"""

import shutil

import pytest
from support.faulty_bucket import NEEDS_WEED, alerts, ids_of, only_in_the_bucket
from support.machines import machines_in
from support.recovering import back_up, recover, restore
from support.stored_jobs import statuses
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, retention_s=3600)


def delete_at_a_copy(tmp_path, start_copy):
    with (
        running_seaweed(tmp_path / "seaweed") as seaweed,
        machines_in(tmp_path, 1, cluster=CLUSTER, archive=seaweed.settings()) as m,
    ):
        jobs = m.completed("n1", 5)
        only_in_the_bucket(m, ["n1"], ids_of(jobs))
        start_copy(m)
        for job in ids_of(jobs):
            m.call("copy", f"/v1/jobs/{job}", method="DELETE")
        within(20, lambda: statuses(m, "n1", jobs) != {200})
        found = statuses(m, "n1", jobs)
        assert found == {200}, (
            "Nothing was deleted at the live cluster, so expected 200 there. Its "
            f"jobs answer {found}. "
            f"Its alerts: {alerts(m, 'n1')}"
        )


def rehearse(m):
    back_up(m, "n1")
    restore(m, "copy", "n1")
    recover(m, "copy", name="n1", force=True)


def test_a_rehearsal_that_adopts_harms_no_live_job(tmp_path):
    def adopt(m):
        rehearse(m)
        m.run("adopt-bucket", "--url", m.url("copy"))

    delete_at_a_copy(tmp_path, adopt)


def test_a_cloned_disk_harms_no_live_job(tmp_path):
    def clone(m):
        m.stop("n1")
        shutil.copytree(m.folder("n1"), m.folder("copy"))
        m.start("n1")
        m.wait_ready("n1")
        m.start("copy", name="n1", file=m.file({"n1": "copy"}, "copy"))
        within(20, lambda: m.is_ready("copy"))

    delete_at_a_copy(tmp_path, clone)


def test_control_a_rehearsal_that_does_not_adopt(tmp_path):
    delete_at_a_copy(tmp_path, rehearse)
