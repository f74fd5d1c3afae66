"""docs/storage.md: a change of nodes "checks one remaining copy before others go"."""

import subprocess
import time
from collections import Counter
from contextlib import suppress

import pytest
from msgspec.structs import replace
from support.faulty_bucket import NEEDS_WEED, ids_of, objects, only_in_the_bucket, overwrite
from support.machines import Machines
from support.sick_disk import THREE

from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]


def change(m, file, stays, jobs, *, is_faulty):
    done = None
    with suppress(subprocess.TimeoutExpired):
        done = m.run("reconfigure", "--config", file, "--url", m.url("n1"), timeout_s=40)
    if done is None:
        assert is_faulty
        return
    assert done.returncode == 0, done
    m.kill(*m.children.keys() - {*stays})
    time.sleep(15)
    found = Counter(m.call(stays[0], f"/v1/jobs/{each}")[0] for each in ids_of(jobs))
    assert found == {200: 20}, f"{dict(found)} after: {done.stdout[-100:]!r}"


def shrink_to_stubs(tmp_path, *, is_faulty, swaps=False):
    with running_seaweed(tmp_path / "seaweed") as seaweed, Machines(tmp_path) as m:
        settings = seaweed.settings()
        for node, local_s in zip(THREE, (0, 0 if swaps else 3600, 3600), strict=True):
            m.start(node, file=m.file(THREE, node, archive=replace(settings, local_s=local_s)))
        m.wait_ready(*THREE)
        jobs = m.completed("n1", 20)
        # A new leader uploads at once, which saves five minutes.
        if (leader := m.leader()) != "n1":
            m.stop(leader)
            m.start(leader)
            m.wait_ready(*THREE)
        only_in_the_bucket(m, THREE[: 1 + swaps], ids_of(jobs))
        for name, content in objects(bucket := Bucket.of(settings)).items():
            if is_faulty and not name.endswith("index"):
                overwrite(bucket, name, content[::-1])
        stays = ["n1", "n2", "n4"] if swaps else ["n1"]
        file = m.file(stays, "after", archive=settings)
        if swaps:
            m.start("n4", file=file)
        change(m, file, stays, jobs, is_faulty=is_faulty)


def test_a_stub_is_no_remaining_copy(tmp_path):
    shrink_to_stubs(tmp_path, is_faulty=True)


def test_control_the_uploads_are_sound(tmp_path):
    shrink_to_stubs(tmp_path, is_faulty=False)


def test_a_stub_is_no_copy_for_a_new_node(tmp_path):
    shrink_to_stubs(tmp_path, is_faulty=True, swaps=True)


def test_control_a_swap_with_sound_uploads(tmp_path):
    shrink_to_stubs(tmp_path, is_faulty=False, swaps=True)
