"""The folders and backups that release 0.6.0 wrote open whole.

Unlike the earlier formats, these cannot be stored with the tests: they name their model servers.
"""

import pytest
from support.machines import Machines
from support.recovering import back_up, recover, restore
from support.releases import release
from support.stored_jobs import compact_logs, feed, patiently, place_of

pytestmark = pytest.mark.heavy

THREE = ["n1", "n2", "n3"]


def test_its_folders_and_its_backup_have_every_job(tmp_path):
    with Machines(tmp_path) as m:
        m.start(*THREE, file=m.file(THREE), command=release("0.6.0"))
        m.wait_ready(*THREE)
        jobs = m.completed("n1", 10)
        deleted = jobs.pop("job-3")["id"]
        place_of(m, "n1", deleted)
        assert m.call("n1", f"/v1/jobs/{deleted}", method="DELETE")[0] == 204
        compact_logs(m, THREE)
        jobs |= m.completed("n1", 3, "late")
        unfinished = m.submit("n1", open=True)
        assert m.call("n1", f"/v1/jobs/{unfinished}")[0] == 200
        m.stop(*THREE)
        back_up(m, "n1", command=release("0.6.0"))

        def check(node):
            for key, job in jobs.items():
                status, found = patiently(m, node, f"/v1/jobs/{job['id']}")
                assert (status, found["output"]) == (200, job["output"])
                assert m.post(node, key, key)[1]["id"] == job["id"]
            assert {job["id"] for job in jobs.values()} <= set(feed(m, node))
            assert patiently(m, node, f"/v1/jobs/{unfinished}")[0] == 200
            assert patiently(m, node, f"/v1/jobs/{deleted}")[0] == 404

        m.start(*THREE)
        m.wait_ready(*THREE)
        for node in THREE:
            check(node)
        m.kill(*THREE)
        restore(m, "n1")
        recover(m, "n1")
        check("n1")
