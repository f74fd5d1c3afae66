"""L80. docs/bucket.md: "While two clusters claim the same uploads ... neither erases". The live
cluster runs and serves throughout, and the bucket leaves one of its requests unanswered.
"""

import asyncio
import shutil
import time

import pytest
from support.faulty_bucket import NEEDS_WEED, ids_of, only_in_the_bucket, proxied_seaweed
from support.machines import machines_in
from support.stored_jobs import statuses
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]


def run(tmp_path, *, loses_a_request):
    with (
        proxied_seaweed(tmp_path) as proxy,
        machines_in(tmp_path, 1, archive=proxy.settings()) as m,
    ):
        jobs, lost = m.completed("n1", 5), []
        only_in_the_bucket(m, ["n1"], ids_of(jobs))

        async def lose_one(request):
            if "claims" in request.path and not lost:
                lost.append(request)
                await asyncio.sleep(40)
                return None
            return await proxy.forward(request)

        if loses_a_request:
            proxy.handle = lose_one
            assert within(10, lambda: lost)
        # A snapshot of the running node's disk.
        m.pause("n1")
        shutil.copytree(m.folder("n1"), m.folder("copy"))
        m.resume("n1")
        m.start("copy", name="n1", file=m.file({"n1": "copy"}, "copy"))
        m.wait_ready("copy")
        assert statuses(m, "n1", jobs) == {200}
        for job in ids_of(jobs):
            assert m.call("copy", f"/v1/jobs/{job}", method="DELETE")[0] == 204
        time.sleep(25)
        assert statuses(m, "n1", jobs) == {200}


def test_one_lost_request_does_not_let_a_clone_erase_live_jobs(tmp_path):
    run(tmp_path, loses_a_request=True)


def test_control_every_request_is_answered(tmp_path):
    run(tmp_path, loses_a_request=False)


def test_a_clone_erases_nothing_while_the_live_cluster_is_down(tmp_path):
    with (
        proxied_seaweed(tmp_path) as proxy,
        machines_in(tmp_path, 1, archive=proxy.settings()) as m,
    ):
        jobs = m.completed("n1", 5)
        only_in_the_bucket(m, ["n1"], ids_of(jobs))
        m.stop("n1")
        shutil.copytree(m.folder("n1"), m.folder("copy"))
        m.start("copy", name="n1", file=m.file({"n1": "copy"}, "copy"))
        m.wait_ready("copy")
        for job in ids_of(jobs):
            assert m.call("copy", f"/v1/jobs/{job}", method="DELETE")[0] == 204
        assert within(60, lambda: "cannot erase deleted jobs" in m.log("copy"))
        m.start("n1")
        m.wait_ready("n1")
        assert statuses(m, "n1", jobs) == {200}
