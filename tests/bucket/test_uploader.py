"""A leader's work on a failing bucket, with a real ledger and archive."""

import asyncio
import random
from contextlib import asynccontextmanager, suppress
from types import SimpleNamespace

import pytest
from support.archive_rows import job_row
from support.memory_bucket import FaultyStore

from keelhaul.consensus.membership import Membership
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.disk import uploader
from keelhaul.disk.archiver import Archiver
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Deleted, Entry, Expired
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.index import Address
from keelhaul.storage.bucket import upload
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.errors import BucketError


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    for name, value in {"SETTLING_S": 0, "_POLL_S": 0, "PART_BYTES": 600, "UPLOAD_ROWS": 9}.items():
        monkeypatch.setattr(uploader, name, value)


class Leader:
    """A replica that commits at once, and whose archive follows only when it is told to."""

    partition, retention_s, electing, is_leading = 0, 1000.0, False, True

    def __init__(self, folder, store, cluster, former=()):
        self.shard = Shard(0, Membership.founding("a"), Coverage(), Outbox())
        self.shards, self.ledger, self.archive = [self.shard], self.shard.ledger, Archive(folder)
        self.archiver = Archiver(self.archive, self, pump=list, ask_peers=None)
        self.archiver.bucket._bucket = Bucket(lambda: store)
        layout = SimpleNamespace(id=cluster, former_ids=former)
        self.uploader = uploader.Uploader(self.shard, self, layout, self.archiver, list)
        self.kept = {}

    def serves(self, _):
        return self.is_leading

    def propose(self, _now, _shard, record):
        self.shard.append(Entry(1, (self.shard.commit + 1) / 10, record))
        self.shard.commit_through(self.shard.log.last_index)

    def end_job(self):
        self.propose(0, 0, None)
        self.ledger._add_row(row := job_row(0, self.shard.commit))
        self.kept[row.index] = row

    def delete(self, row):
        self.propose(0, 0, Deleted(self.kept.pop(row).key_hash, row))

    def store(self):
        after, through = self.shard.archived.through, self.shard.commit
        self.archive.store([RowRange(0, self.ledger.rows_since(after), through, after)])
        self.shard.archived = Coverage(through)

    async def run(self, work, meanwhile=None):
        task = asyncio.create_task(work())
        while not (await asyncio.wait([task], timeout=0.001))[0]:
            (meanwhile or self.store)()
        task.result()


@asynccontextmanager
async def leading(*arguments):
    leader = Leader(*arguments)
    try:
        yield leader
    finally:
        await leader.archiver.close()


def places_in(store, where):
    sql = "SELECT id, start, length, checksum FROM rows"
    return [Address(*at) for at in upload.query(Bucket(lambda: store.objects), where, sql)]


@pytest.mark.parametrize("seed", range(3))
async def test_the_bucket_ends_up_with_just_the_kept_jobs(tmp_path, seed):
    rng, store, places = random.Random(seed), FaultyStore(random.Random(seed)), {}
    async with leading(tmp_path, store, b"a") as leader:
        work = [leader.uploader.upload, leader.uploader.erase]

        def meanwhile():
            if leader.shard.commit < 400 and (draw := rng.random()) < 0.4:
                leader.end_job() if draw < 0.3 else leader.delete(
                    rng.choice(list(leader.kept)[-9:])
                )
            elif rng.random() < 0.3:
                leader.store()
            leader.is_leading = rng.random() >= store.fault_rate / 4

        for _ in range(30):
            leader.end_job()
        for store.fault_rate, step in [(rate, each) for rate in [0.03] * 12 + [0] for each in work]:
            leader.is_leading = True
            with suppress(*[BucketError, Problem] * bool(store.fault_rate)):
                await leader.run(step, meanwhile if store.fault_rate else None)
            for each in set(leader.ledger.uploads.kept) - places.keys():
                places[each] = places_in(store, each)
        for row in list(leader.kept)[:2]:
            leader.delete(row)
            await leader.run(leader.uploader.erase)
        store.repeat_writes()

        # Even one who kept the first version of each index can read no deleted job.
        bucket = Bucket(lambda: store)
        rows = [row for each, own in places.items() for row in upload.read(bucket, each, own)]
        assert {row.index: row for row in rows} == leader.kept
        assert sum(len(places_in(store, each)) for each in places) == len(rows)
        assert sum(map(len, places.values())) > len(rows)
        assert not leader.ledger.uploads.count_erasures()

        leader.propose(0, 0, Expired(1e9))
        await leader.run(leader.uploader.expire)
        assert not any("/uploads/" in name for name in store.contents())


async def test_nothing_goes_to_another_bucket_and_a_lost_upload_is_noticed(tmp_path):
    store, other = FaultyStore(random.Random(0)), FaultyStore(random.Random(0))
    async with leading(tmp_path, store, b"a") as leader:
        leader.end_job()
        await leader.run(leader.uploader.upload)
        await leader.run(leader.uploader.patrol)
        store.delete(f"{upload.name_of(leader.ledger.uploads.kept[0])}/1")
        with pytest.raises(BucketError, match="some of"):
            await leader.run(leader.uploader.patrol)
        leader.end_job()
        leader.archiver.bucket._bucket = Bucket(lambda: other)
        with pytest.raises(BucketError, match="another one"):
            await leader.run(leader.uploader.upload)
        assert not other.contents()


async def test_a_recovered_cluster_changes_only_its_own_uploads_until_it_adopts(tmp_path):
    store = FaultyStore(random.Random(0))
    async with (
        leading(tmp_path / "live", store, b"a") as live,
        leading(tmp_path / "recovered", store, b"b", (b"a",)) as recovered,
    ):
        for _ in range(30):
            live.end_job()
            recovered.end_job()
        await live.run(live.uploader.upload)
        uploads = recovered.ledger.uploads = live.ledger.uploads.copy()
        first, second, *_, last = uploads.kept

        # It lets go of what the live cluster has removed, but not of its own copies.
        live.propose(0, 0, Expired(first.last_ended_s))
        await live.run(live.uploader.expire)
        await recovered.run(recovered.uploader.patrol)
        assert uploads.expired_s == first.last_ended_s and uploads.kept[0] == second
        assert recovered.ledger.expired_through_s < 0

        before, own = store.contents(), recovered.uploader
        recovered.end_job()
        recovered.delete(last.through)
        recovered.propose(0, 0, Expired(second.last_ended_s))
        for work in own.upload, own.erase, own.expire:
            await recovered.run(work)
        assert store.contents().items() > before.items() and uploads.count_erasures() == 1

        for work in own.adopt, own.erase, own.expire:
            await recovered.run(work)
        assert last.through not in [at.row for at in places_in(store, last)]
        assert not any(name.startswith(upload.name_of(second)) for name in store.contents())
