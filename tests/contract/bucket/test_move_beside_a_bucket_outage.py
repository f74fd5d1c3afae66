"""Deleted text leaves the bucket in about 20 s. Runbook 06's move, in its two changes."""

import time

import pytest
from support.faulty_bucket import (
    NEEDS_WEED,
    alerts,
    ids_of,
    objects,
    only_in_the_bucket,
    proxied_seaweed,
)
from support.machines import Machines
from support.stored_jobs import patiently
from support.waiting import within

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]


async def hang_up(_):
    return None


def story(tmp_path, *, is_down):
    command = KEELHAUL
    with proxied_seaweed(tmp_path) as proxy:
        bucket = proxy.bucket(settings := proxy.settings(local_s=0))
        with Machines(tmp_path, archive=settings) as m:
            m.start("a", file=m.file(["a"]), command=command)
            m.wait_ready("a")
            m.start("x", file=m.file(["a", "x"], "both"), command=command)
            only_in_the_bucket(m, ["a"], ids := ids_of(m.completed("a", 5)))
            if is_down:
                proxy.handle = hang_up
            for nodes in ["a", "x"], ["x"]:
                words = "--config", m.file(nodes, "new"), "--url", m.url(nodes[0])
                assert "Done" in m.run("reconfigure", *words, command=command).stdout
                time.sleep(5)
            proxy.handle = proxy.forward
            before = objects(bucket)
            assert patiently(m, "x", f"/v1/jobs/{ids[0]}", method="DELETE")[0] == 204
            assert within(60, lambda: time.sleep(1) or objects(bucket) != before), alerts(m, "x")


def test_a_moved_cluster_erases_once_the_bucket_is_back(tmp_path):
    story(tmp_path, is_down=True)


def test_control_with_no_outage(tmp_path):
    story(tmp_path, is_down=False)
