"""A shard's leader in one process, with a real ledger, archive and uploader."""

import asyncio
from contextlib import asynccontextmanager
from functools import partial
from types import SimpleNamespace

import msgspec
from support.archive_rows import all_rows, job_row

from keelhaul.api.service import Mending
from keelhaul.consensus.membership import Membership
from keelhaul.consensus.outbox import Outbox
from keelhaul.consensus.shard import Shard
from keelhaul.disk import uploader
from keelhaul.disk.archiver import Archiver
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.records import Deleted, Entry
from keelhaul.membership.identity import Hosts
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.index import Address
from keelhaul.storage.archive.stub import reading
from keelhaul.storage.bucket import upload
from keelhaul.storage.bucket.client import Bucket


def use_small_limits(monkeypatch):
    for name, value in {"SETTLING_S": 0, "_POLL_S": 0, "PART_BYTES": 600, "UPLOAD_ROWS": 9}.items():
        monkeypatch.setattr(uploader, name, value)


class Leader:
    """A replica that commits at once, and whose archive follows only when it is told to."""

    partition, retention_s, electing, is_leading = 0, 1000.0, False, True
    me, up, backfilling, term = 0, True, False, 1

    def __init__(self, folder, store, cluster, former=(), host="live"):
        self.shard = Shard(0, Membership.founding("a"), Coverage(), Outbox())
        self.shards, self.ledger, self.archive = [self.shard], self.shard.ledger, Archive(folder)
        self.archiver = Archiver(self.archive, self, pump=list, ask_peers=self.ask_peers)
        self.archiver.bucket._bucket = Bucket(lambda: store)
        layout = SimpleNamespace(id=cluster, former_ids=former)
        self.uploader = uploader.Uploader(
            self.shard, self, layout, self.archiver, list, lambda: Hosts(frozenset([host]))
        )
        self.kept, self.peers, self.membership = {}, {}, Membership.founding("a")

    def in_reach(self):
        return self.peers

    async def ask_peers(self, wanted):
        pages = [peer.copy_page(0, wanted.after, 600) for peer in self.peers.values()]
        return list(map(msgspec.msgpack.encode, pages))

    def serves(self, _):
        return self.is_leading

    def propose(self, _now, _shard, record):
        self.shard.append(Entry(self.term, (self.shard.commit + 1) / 10, record))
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


class Lost:
    """One upload of nine jobs. Its leader has only a stub, and its peer two whole segments."""

    def __init__(self, leader, peer, store):
        self.leader, self.peer, self.store = leader, peer, store
        self.bucket = Bucket(lambda: store)

    async def fill(self):
        leader = self.leader
        for _ in range(9):
            leader.end_job()
        await leader.run(leader.uploader.upload)
        (self.upload,) = leader.ledger.uploads.kept
        self.name, rows = upload.name_of(self.upload), list(leader.kept.values())
        assert self.upload.parts > 2
        for after, through in (0, 4), (4, 9):
            self.peer.store([RowRange(0, rows[after:through], through, after)])
            self.peer.seal()
        leader.peers[1], leader.membership = self.peer, Membership.founding("ab")
        self.drop_first_segment(leader.archive)

    def drop_first_segment(self, archive):
        archive.seal()
        with reading(self.bucket, {}):
            first = next(archive.to_offload(0, 1e9, self.leader.ledger.uploads))
            assert archive.offload(first, [self.upload])

    def spoil(self, harm, *objects):
        for name, content in self.store.contents().items():
            if name.removeprefix(f"{self.name}/") in objects:
                self.store.objects.delete(name)
                if harm is not None:
                    self.store.objects.put(name, harm(content))

    async def mend(self, name=None, *, gives_up=False):
        progress, own = Mending(), self.leader.uploader
        work = partial(own.mend, name or self.name, progress, gives_up=gives_up)
        await self.leader.run(work)
        return progress

    def served(self, archive):
        with reading(Bucket(lambda: self.store), {}):
            return {row.index: row for row in all_rows(archive, 0) if not row.is_deletion}

    def stored(self):
        """Fails if the bucket holds any other part."""
        upload.require_whole(self.bucket, self.upload)
        rows = upload.read(self.bucket, self.upload, places_in(self.store, self.upload))
        return {row.index: row for row in rows}
