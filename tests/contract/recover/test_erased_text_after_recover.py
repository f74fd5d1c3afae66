"""After `recover`, the text of a job that is erased before it was archived stays on the disk.

Promise (docs/storage.md): deleted text leaves the log "within about two minutes". A node that is
alone keeps a damaged file "for `retention_s`, or until a job from before the damage is deleted".

A lone node has an open job, and its log is damaged after that job's records. It is recovered as
runbook 08 says. The job's tag is then erased, which cancels and deletes it in one go.
"""

import time

import pytest
from support.disk_faults import flip_bit
from support.machines import machines_in
from support.recovering import recover
from support.stored_jobs import place_of
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

# Tags are stored uncompressed beside their job's text, so they show where that is.
TAG = "user-to-be-forgotten"


def holders(m):
    """All but the log in use, which takes its two minutes in either test."""
    found = []
    for path in set(m.folder("n1").rglob("*")) - set(m.folder("n1").glob("*/log/*.segment")):
        try:
            found += [str(path.relative_to(m.root))] * (TAG.encode() in path.read_bytes())
        except OSError:
            continue
    return found


def run(tmp_path, *, archived_first):
    with machines_in(tmp_path, 1) as m:
        job = m.submit("n1", "Private text.", open=True, tags=[TAG])
        assert m.call("n1", f"/v1/jobs/{job}?wait=10")[1]["waiting"]
        later = m.completed("n1", 3)["job-1"]["id"]
        m.kill("n1")
        log = min((m.folder("n1") / "worker-0" / "log").glob("*.segment"))
        flip_bit(log, log.read_bytes().index(later.encode()))
        recover(m, "n1")
        if archived_first:
            assert m.call("n1", f"/v1/jobs/{job}/cancel", method="POST")[0] == 200
            place_of(m, "n1", job)
            time.sleep(1)
        erased = m.call("n1", m.bounded("n1", f"/v1/tags/{TAG}"), method="DELETE")
        assert erased == (200, {"jobs": 1, "done": True})
        assert within(135, lambda: time.sleep(1) or not holders(m)), (
            f"135 s after its deletion the job must be in no file, but it is in {holders(m)}"
        )


def test_an_unfinished_job_that_is_erased_leaves_the_disk(tmp_path):
    run(tmp_path, archived_first=False)


def test_control_a_job_that_was_archived_first(tmp_path):
    run(tmp_path, archived_first=True)
