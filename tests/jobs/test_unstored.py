"""Which jobs with `store: false` a log knows to be due for deletion."""

import msgspec
from msgspec.structs import replace
from support.made_folders import accepted, ended, key_hash, make_folder

from keelhaul.consensus.encoding import pieces_of
from keelhaul.jobs.ledger import Ledger, LedgerImage
from keelhaul.jobs.records import Deleted, Entry, Expired, Failed
from keelhaul.membership.identity import read_identity
from keelhaul.recover.recovery import recover
from keelhaul.recover.survivors import read_log


def unstored(*numbers):
    jobs = [replace(accepted(number), is_unstored=True) for number in numbers]
    return [each for job in jobs for each in (job, Failed(job.key_hash, "cancelled", ""))]


def due(ledger, clock_s):
    return [job.job_id for job in ledger.unstored.due(clock_s)]


def test_a_job_is_due_15_minutes_after_its_end_unless_it_is_gone():
    records = [*unstored(1, 2), *ended(3), *unstored(4, 5), Deleted(key_hash(4)), Expired(2.0)]
    ledger = Ledger()
    for index, record in enumerate(records, 1):
        ledger.apply(index, Entry(1, float(index), record))
    image = msgspec.msgpack.decode(b"".join(pieces_of(ledger.image(0))), type=LedgerImage)
    for each in ledger, Ledger(image):
        assert [due(each, time_s) for time_s in (903, 904, 910)] == [
            [],
            ["job_2"],
            ["job_2", "job_5"],
        ]


def test_a_recovery_finds_those_that_only_the_archive_has(tmp_path):
    records = [*unstored(1, 2, 3), *ended(4), *unstored(5), Deleted(key_hash(1))]
    recover(data := make_folder(tmp_path / "a", records, logged=5))
    (shard,) = read_log(read_identity(data), data / "worker-0" / "log")
    assert due(shard.ledger, 1e9) == ["job_2", "job_3", "job_5"]
