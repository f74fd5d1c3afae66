"""Every node gives the same report, also one that copied its ended jobs from a peer."""

import shutil

import pytest
from support.machines import machines_in
from support.stored_jobs import files_holding, only_archived
from support.waiting import within

pytestmark = pytest.mark.heavy


def counts_after_a_new_disk(folder, deleted):
    with machines_in(folder, 3) as m:
        jobs = list(only_archived(m, m.founders, 10).values())

        def counts():
            reports = (m.call(node, "/v1/report") for node in m.founders)
            return [report["rows"][0]["ended"] for status, report in reports if status == 200]

        for job in jobs[:deleted]:
            assert m.call("n1", f"/v1/jobs/{job['id']}", method="DELETE")[0] in (200, 204)
        erased = [(m.folder(node), job["id"]) for node in m.founders for job in jobs[:deleted]]
        assert within(60, lambda: not any(files_holding(*each) for each in erased))
        m.stop("n3")
        shutil.rmtree(m.folder("n3"))
        m.start("n3")
        m.wait_ready("n3")
        assert within(60, lambda: len(counts()) == 3)
        return counts()


def test_nodes_count_deleted_jobs_alike(tmp_path):
    counts = counts_after_a_new_disk(tmp_path, deleted=5)
    assert len(set(counts)) == 1, f"expected one count, not {counts}"


def test_control_no_job_is_deleted(tmp_path):
    assert counts_after_a_new_disk(tmp_path, deleted=0) == [10, 10, 10]
