"""Fails each file call of `recover` in turn. No byte changes, so in the end no job may be gone."""

import math
import shutil
import time
from contextlib import suppress

import pytest
from support.disk_faults import flip_bit
from support.file_faults import Outage, intercepted, places_of
from support.made_folders import accepted, ended, make_folder, served_jobs

from keelhaul.recover.recovery import recover
from keelhaul.storage.errors import StorageError

pytestmark = pytest.mark.simulation
RECORDS = [accepted(99), *ended(*range(7))]


def last_disk(root):
    make_folder(root / "a", RECORDS)


def stale_disk_and_a_backup(root):
    """Only the backup's archive has the last jobs, so their loss would leave no gap."""
    make_folder(root / "a", RECORDS[:3])
    make_folder(root / "b", RECORDS)
    shutil.rmtree(root / "b" / "worker-0" / "log")


def damaged_segment(root):
    """Its jobs are found only while its range is given up."""
    segments = make_folder(root / "a", RECORDS) / "worker-0" / "archive" / "segments"
    min(segments.glob("*.index")).write_bytes(b"damaged")
    text = min(segments.glob("*.rows"))
    text.write_bytes(text.read_bytes()[:-1])


def damaged_text_and_another_disk(root):
    segments = make_folder(root / "a", RECORDS) / "worker-0" / "archive" / "segments"
    flip_bit(min(segments.glob("*.rows")), 40)
    make_folder(root / "b", RECORDS)


def recover_in(root):
    recover(root / "a", list(root.glob("b")))


@pytest.mark.parametrize("calls", [1, 6, math.inf])
@pytest.mark.parametrize(
    "make", [last_disk, stale_disk_and_a_backup, damaged_segment, damaged_text_and_another_disk]
)
def test_no_failing_call_costs_a_job(tmp_path, monkeypatch, make, calls):
    monkeypatch.setattr(time, "sleep", lambda _: None)
    make(made := tmp_path / "made")
    shutil.copytree(made, root := tmp_path / "run")
    places = places_of(root, lambda: recover_in(root))
    expected = served_jobs(root / "a")
    assert len(expected) == 8 and len(places) > 40
    for place in places:
        shutil.rmtree(root)
        shutil.copytree(made, root)
        with intercepted(root, Outage(place, calls=calls)), suppress(OSError, StorageError):
            recover_in(root)
        # This changes nothing if the first run has reported success.
        with intercepted(root, lambda *_: False):
            if (root / "a" / "recovering").exists() or not (root / "a" / "recovered").exists():
                recover_in(root)
            assert served_jobs(root / "a") == expected, place
