"""A stub is no copy, and after `Done` the removed machine may be destroyed.

Only n3 still has the text, and the bucket's parts are damaged.
"""

import subprocess
import time
from collections import Counter

import pytest
from msgspec.structs import replace
from support.faulty_bucket import NEEDS_WEED, ids_of, objects, only_in_the_bucket, overwrite
from support.machines import Machines
from support.sick_disk import THREE
from support.stored_jobs import files_holding
from support.waiting import within

from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]


def story(tmp_path, *, is_paused=False, is_swapped=False):
    with running_seaweed(tmp_path / "seaweed") as seaweed, Machines(tmp_path) as m:
        settings = seaweed.settings()
        for node, local_s in zip(THREE, (0, 0, 3600), strict=True):
            m.start(node, file=m.file(THREE, node, archive=replace(settings, local_s=local_s)))
        m.wait_ready(*THREE)
        jobs = m.completed("n1", 20)
        # A new leader uploads at once, which saves five minutes.
        if m.leader() == "n3":
            m.stop("n3")
            m.start("n3")
            m.wait_ready(*THREE)
        only_in_the_bucket(m, ["n1", "n2"], ids_of(jobs))
        assert all(files_holding(m.folder("n3"), each) for each in ids_of(jobs))
        stay = ["n1", "n2"] + ["n4"] * is_swapped
        file = m.file(stay, "new", archive=settings)
        if is_swapped:
            m.start("n4", file=file)
            assert within(30, lambda: m.call("n4", "/readyz")[0])
        for name, content in objects(bucket := Bucket.of(settings)).items():
            if not name.endswith("index"):
                overwrite(bucket, name, content[::-1])
        if is_paused:
            m.pause("n3")
        try:
            done = m.run("reconfigure", "--config", file, "--url", m.url("n1"), timeout_s=40)
        except subprocess.TimeoutExpired:
            return
        assert done.returncode == 0, done
        if is_paused:
            m.resume("n3")
        assert within(60, lambda: not m.alive("n3"))
        time.sleep(15)
        found = Counter(m.call(stay[-1], f"/v1/jobs/{each}")[0] for each in ids_of(jobs))
        texts = sum(bool(files_holding(m.folder(n), each)) for n in stay for each in ids_of(jobs))
        assert found == {200: 20} or texts, f"{dict(found)}, and no text, after: {done.stdout!r}"


def test_the_node_with_the_text_is_silent_during_its_removal(tmp_path):
    story(tmp_path, is_paused=True)


def test_control_it_answers_and_is_only_removed(tmp_path):
    story(tmp_path)


def test_a_dead_node_is_swapped_once_its_damaged_upload_is_given_up(tmp_path):
    with running_seaweed(tmp_path / "seaweed") as seaweed, Machines(tmp_path) as m:
        bucket = Bucket.of(settings := seaweed.settings())
        m.start(*THREE, file=m.file(THREE, archive=settings))
        m.wait_ready(*THREE)
        m.kill("n3")
        m.wait_ready("n1", "n2")
        only_in_the_bucket(m, ["n1", "n2"], ids_of(m.completed("n1", 5)))
        part, content = min(objects(bucket).items())
        overwrite(bucket, part, content[::-1])
        m.start("n4", file=(file := m.file(["n1", "n2", "n4"], "new", archive=settings)))
        assert within(30, lambda: m.call("n4", "/readyz")[0])
        swap = "reconfigure", "--config", file, "--url", m.url("n1")
        with pytest.raises(subprocess.TimeoutExpired):
            m.run(*swap, timeout_s=15)
        for words in ("mend-bucket", part, "--give-up", "--url", m.url("n1")), swap:
            assert (done := m.run(*words, timeout_s=60)).returncode == 0, done
