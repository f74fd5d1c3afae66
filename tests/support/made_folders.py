"""Folders of stopped nodes, made from lists of records with no node running."""

from contextlib import closing

from keelhaul.consensus.lineage import Lineage
from keelhaul.consensus.membership import first_term_of
from keelhaul.consensus.messages import Transfer
from keelhaul.consensus.replay import founding_batch
from keelhaul.disk.opening import open_worker_disk
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.ledger import Ledger, acceptance
from keelhaul.jobs.packing import pack_request
from keelhaul.jobs.records import Accepted, Entry, Failed
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.membership.identity import (
    DISK_FORMAT,
    ClusterLayout,
    Identity,
    read_identity,
    worker_folder,
)
from keelhaul.storage.archive import Archive
from keelhaul.storage.log import WriteAheadLog

TERM = first_term_of(1)


def key_hash(number):
    """Its partition is `number` modulo the number of partitions."""
    return number.to_bytes(4) * 4


def accepted(number, name=None, at=1.7e9):
    body = pack_request(JobRequest("Hello.", (StepRequest(),), tenant="tenant"))
    return Accepted(key_hash(number), name or f"job_{number}", "tenant", at, body)


def ended(*numbers, **options):
    jobs = [(accepted(n, **options), Failed(key_hash(n), "cancelled", "")) for n in numbers]
    return [record for job in jobs for record in job]


def make_folder(data, *partitions, logged=None, generations=(), term=TERM):
    """A partition is a list of records. Its archive has them all, and its log the first `logged`.

    The archive has a segment for every six records, of which the last is open.
    """
    first = 1 if generations else len(partitions)
    layout = ClusterLayout(b"cluster", first, (), shards=1, generations=generations)
    identity = Identity(DISK_FORMAT, data.name, ("a", "b", "c"), data.name.encode(), layout)
    for number, records in enumerate(partitions):
        worker, through = worker_folder(data, number), len(records[:logged])
        rows = _ledger(records, term).rows_since(0)
        with closing(Archive(worker / "archive")) as archive:
            for after in range(0, len(records), 6):
                archive.seal()
                own = [row for row in rows if after < row.index <= after + 6]
                archive.store([RowRange(0, own, min(after + 6, len(records)), after, term)])
        image = _ledger(records[:logged], term).image(through)
        checkpoint = Transfer(
            0, through, term, float(through), [], image, identity.founding, lineage=Lineage()
        )
        with closing(WriteAheadLog(worker / "log")) as log:
            list(log.replay())
            log.append(founding_batch(1, [checkpoint]))
    identity.save(data)
    return data


def served_jobs(data):
    """The ids of the jobs that its node would have, once started."""
    identity, ids = read_identity(data), []
    for number in range(identity.generations.partitions):
        disk = open_worker_disk(worker_folder(data, number), identity, number, 0.0, vouched=False)
        with closing(disk.archive), closing(disk.log):
            assert disk.replica.has_serial and not (disk.replica.backfilling or disk.log.damaged)
            ledger = disk.replica.shards[0].ledger
            rows = disk.archive.page(0, 0, 1 << 30)[0] + ledger.rows_since(0)
            newest = {row.key_hash: row for row in rows}.values()
            ids += [row.job_id for row in newest if row.job_id and not row.is_lost]
            ids += [acceptance(history).job_id for history in ledger.live.values()]
    return sorted(ids)


def _ledger(records, term):
    ledger = Ledger()
    for index, record in enumerate(records, 1):
        ledger.apply(index, Entry(term, float(index), record))
    return ledger
