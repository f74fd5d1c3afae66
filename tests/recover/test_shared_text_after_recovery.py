"""A backup's archive may know of turns, and of deletions, that its log does not."""

from msgspec.structs import replace
from support.made_folders import accepted, key_hash, make_folder

from keelhaul.jobs.records import Deleted, Entry, Expired, Failed, Part, Place
from keelhaul.jobs.shared_text import key_hash_of
from keelhaul.membership.identity import read_identity
from keelhaul.recover.recovery import recover
from keelhaul.recover.survivors import read_log

ROOT, CHILD = Place(b"tree", b"", 1.0), Place(b"tree", b"\0", 1.0)


def turn(number, place):
    job = replace(accepted(number), place=place)
    part = Part(key_hash_of(place), place, b"text", job.job_id, job.created_at, False)
    return [part, job, Failed(job.key_hash, "cancelled", "")]


def recovered(folder, records, logged):
    recover(make_folder(folder / "a", records, logged=logged))
    return read_log(read_identity(folder / "a"), folder / "a" / "worker-0" / "log")[0].ledger


def test_text_is_held_for_a_turn_that_only_the_archive_has(tmp_path):
    ledger = recovered(tmp_path, [*turn(1, ROOT), *turn(2, CHILD)], logged=3)
    assert not ledger.shared_text.to_check
    for through_s, may_go in (5.0, False), (6.0, True):
        ledger.apply(99, Entry(1, 99.0, Expired(through_s)))
        assert (ledger.removable_through_s >= ROOT.began_s) == may_go


def test_text_is_checked_after_a_deletion_that_only_the_archive_has(tmp_path):
    records = [*turn(1, ROOT), *turn(2, CHILD), Deleted(key_hash(2), 6, place=CHILD)]
    assert list(recovered(tmp_path, records, logged=6).shared_text.to_check) == [CHILD]


def test_text_is_checked_if_its_job_was_lost_with_the_end_of_the_log(tmp_path):
    records = [*turn(1, ROOT), *turn(2, CHILD)[:2]]
    assert list(recovered(tmp_path, records, logged=3).shared_text.to_check) == [CHILD]
