"""L72: `recover` takes the text that another backup has, and the node "serves every recovered job".

The newer backup has a stub, the older has the text, and the bucket has lost its uploads.
"""

import shutil
import time
from collections import Counter

import pytest
from support.faulty_bucket import NEEDS_WEED, ids_of, objects, only_in_the_bucket
from support.machines import Machines
from support.recovering import back_up, restore
from support.stored_jobs import files_holding, place_of

from keelhaul.local.processes import KEELHAUL
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]


def story(tmp_path, later_jobs, restored, *others):
    command = KEELHAUL
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        bucket = Bucket.of(settings := seaweed.settings(local_s=20))
        with Machines(tmp_path, archive=settings) as m:
            m.start("n1", file=m.file(["n1"]), command=command)
            m.wait_ready("n1")
            ids = ids_of(m.completed("n1", 5))
            place_of(m, "n1", ids[-1])
            back_up(m, "n1", command=command)
            shutil.move(tmp_path / "backup-n1", tmp_path / "backup-older")
            only_in_the_bucket(m, ["n1"], ids + ids_of(m.completed("n1", later_jobs, "later")))
            back_up(m, "n1", command=command)
            shutil.move(tmp_path / "backup-n1", tmp_path / "backup-newer")
            m.kill("n1")
            bucket.delete(list(objects(bucket)))
            restore(m, "n1", restored, command=command)
            words = [word for each in others for word in ("--from", tmp_path / f"backup-{each}")]
            done = m.run("recover", "--data", m.folder("n1"), *words, command=command)
            assert done.returncode == 0, done.stderr
            m.start("n1", command=command)
            m.wait_ready("n1")
            time.sleep(20)
            here = sum(bool(files_holding(m.folder("n1"), each)) for each in ids)
            found = Counter(m.call("n1", f"/v1/jobs/{each}")[0] for each in ids)
            assert found == {200: 5}, f"{here} are on this disk, and they answer {dict(found)}"


def test_text_that_was_taken_from_the_older_backup_is_served(tmp_path):
    story(tmp_path, 2, "newer", "older")


def test_it_is_served_if_the_older_backup_has_every_job(tmp_path):
    story(tmp_path, 0, "newer", "older")


def test_control_the_older_backup_alone(tmp_path):
    story(tmp_path, 2, "older")
