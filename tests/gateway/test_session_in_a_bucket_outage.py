"""While the bucket is down, a session's call after a long gap is accepted like any new job."""

import time

import pytest
from support.faulty_bucket import NEEDS_WEED, only_in_the_bucket, proxied_seaweed
from support.job_calls import ended, send
from support.machines import Cluster, Machines

pytestmark = [NEEDS_WEED, pytest.mark.heavy, pytest.mark.idle, pytest.mark.timeout(700)]
STEPS, NAMES = [{"instruction": "Answer."}], ("busy", "idle")


def call(m, name, **options):
    headers = {"Keelhaul-Session": name, "Keelhaul-Deadline": "7200"}
    status, job = send(m, STEPS, headers=headers, **options)
    assert status == 202, job
    return job


def test_a_busy_session_goes_on_and_an_idle_one_begins_again(tmp_path):
    async def hang_up(_):
        return None

    with proxied_seaweed(tmp_path) as proxy, Machines(tmp_path) as m:
        cluster = Cluster(workers=1, retention_s=3600)
        m.start("n1", file=m.file(["n1"], cluster=cluster, archive=proxy.settings()))
        m.wait_ready("n1")
        ids = [ended(m, call(m, name)["id"])["id"] for name in NAMES]
        call(m, "busy", open=True, timeout_s=900)
        began_at = time.monotonic()
        only_in_the_bucket(m, ["n1"], ids)
        proxy.handle = hang_up
        time.sleep(began_at + 305 - time.monotonic())
        for _ in range(3):
            assert call(m, "busy")["deadline_s"] < 6900
            assert call(m, "idle")["deadline_s"] > 7190
