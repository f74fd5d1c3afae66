"""Nothing is dropped, overwritten or given up on the word of a bucket that may be at fault."""

import asyncio
import random
from contextlib import closing, suppress
from itertools import count

import pytest
from msgspec.structs import replace
from obstore.exceptions import GenericError
from support.archive_rows import job_row
from support.bucket_leader import Lost, leading, places_in, use_small_limits
from support.memory_bucket import FaultyStore
from support.open_bugs import open_bug

from keelhaul.disk import uploader
from keelhaul.disk.bucket_claim import Contested
from keelhaul.jobs.records import Entry, Expired
from keelhaul.storage.archive import Archive
from keelhaul.storage.bucket import upload
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.scanning import scan
from keelhaul.storage.errors import BucketError


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    use_small_limits(monkeypatch)


@pytest.fixture
def store():
    return FaultyStore(random.Random(0))


@pytest.fixture
async def lost(tmp_path, store):
    async with leading(tmp_path / "leader", store, b"a") as leader:
        with closing(Archive(tmp_path / "peer")) as peer:
            await (made := Lost(leader, peer, store)).fill()
            yield made


def flipped(content, at=-1):
    changed = bytearray(content)
    if changed:
        changed[at] ^= 1
    return bytes(changed)


class Garbled:
    def __init__(self, found):
        self.meta, self._content = found.meta, flipped(found.bytes())

    def bytes(self):
        return self._content


class Struck:
    """A store whose call number `at` goes wrong, and all later ones too if the fault `lasts`."""

    def __init__(self, store, fault, at, lasts):
        self._objects, self._fault, self._at, self._lasts = store.objects, fault, at, lasts
        self.calls = 0

    def _is_struck(self):
        self.calls += 1
        is_due = self.calls == self._at or (self._lasts and self.calls > self._at)
        if is_due and self._fault == "error":
            raise GenericError("planted")
        return is_due

    def __getattr__(self, name):
        self._is_struck()
        return getattr(self._objects, name)

    def _is_garbled(self):
        is_due = self._is_struck()
        if is_due and self._fault == "404":
            raise FileNotFoundError
        return is_due and self._fault == "bad reply"

    def get(self, name):
        return Garbled(self._objects.get(name)) if self._is_garbled() else self._objects.get(name)

    def get_ranges(self, name, **extents):
        change = flipped if self._is_garbled() else bytes
        return list(map(change, self._objects.get_ranges(name, **extents)))

    def put(self, name, content, **options):
        is_due = self._is_struck()
        if is_due and self._fault == "bad write":
            content = flipped(content)
        written = self._objects.put(name, content, **options)
        if is_due and self._fault == "lost reply":
            raise GenericError("planted")
        return written


FAULTS = [(fault, False) for fault in ("bad write", "lost reply")]
FAULTS += [(fault, lasts) for fault in ("error", "404", "bad reply") for lasts in (False, True)]


@pytest.mark.parametrize(("fault", "lasts"), FAULTS)
@pytest.mark.parametrize("work", ["erase", "give up"])
async def test_no_fault_at_any_call_harms_the_only_copy(lost, store, work, fault, lasts):
    leader, link = lost.leader, lost.leader.archiver.bucket
    lost.drop_first_segment(lost.peer)
    leader.delete(1)
    leader.store()
    sound = store.contents()
    for at in count(1):
        store.objects.delete(list(store.contents()))
        for name, content in sound.items():
            store.objects.put(name, content)
        leader.ledger.uploads.note_deletion(1)
        struck = Struck(store, fault, at, lasts)
        link._bucket = Bucket(lambda struck=struck: struck)
        with suppress(BucketError):
            await (
                leader.run(leader.uploader.erase) if work == "erase" else lost.mend(gives_up=True)
            )
        assert lost.served(leader.archive) == leader.kept, at
        if struck.calls < at:
            break
    assert at > 8


@pytest.mark.parametrize(("fault", "lasts"), FAULTS)
async def test_no_fault_at_any_call_of_an_upload_lets_the_last_copy_go(tmp_path, fault, lasts):
    for at in count(1):
        store = FaultyStore(random.Random(0))
        struck = Struck(store, fault, at, lasts)
        async with leading(tmp_path / str(at), struck, b"a") as leader:
            made = Lost(leader, None, struck)
            for _ in range(4):
                leader.end_job()
            with suppress(BucketError):
                await leader.run(leader.uploader.upload)
                (made.upload,) = leader.ledger.uploads.kept
                made.drop_first_segment(leader.archive)
            leader.store()
            assert Lost(leader, None, store).served(leader.archive) == leader.kept, at
            if struck.calls < at:
                assert leader.archive.uploads(0)
                break


@pytest.mark.parametrize("name", ["1", "index"])
async def test_a_copy_outlasts_a_damaged_object_and_mends_it(lost, name):
    lost.spoil(flipped, name)
    with pytest.raises(BucketError):
        lost.drop_first_segment(lost.peer)
    lost.leader.uploader.suspect([lost.upload])
    await lost.leader.run(lost.leader.uploader.patrol)
    lost.drop_first_segment(lost.peer)
    assert lost.served(lost.peer) == lost.leader.kept


@pytest.mark.parametrize("harm", [None, flipped])
@pytest.mark.parametrize("was_remade", [False, True])
async def test_the_parts_outlast_their_index(lost, harm, was_remade):
    leader = lost.leader
    lost.drop_first_segment(lost.peer)
    if was_remade:
        await lost.mend()
    leader.delete(2)
    await leader.run(leader.uploader.erase)
    leader.delete(3)
    lost.spoil(harm, "index")
    # Nothing else says how many parts a remade upload had, so going on is the operator's choice.
    assert not (await lost.mend(gives_up=was_remade)).lost
    assert lost.stored() == leader.kept


@pytest.mark.parametrize("seed", range(6))
def test_a_scan_finds_every_row_but_the_erased_and_the_damaged(store, seed):
    rng, bucket = random.Random(seed), Bucket(lambda: store)
    draft = upload.Draft((b"a", 0, 0), 0)
    if seed % 2:
        draft = upload.Draft.in_place_of(draft.upload)
    indexes = sorted({rng.getrandbits(rng.randint(1, 40)) + 1 for _ in range(1500)})
    sizes = [1] * 50 + [9000]
    rows = [replace(job_row(0, 1), index=n, records=bytes(rng.choice(sizes))) for n in indexes]
    name, content = draft.part(rows)
    bucket.create(name, content)
    bucket.create(*draft.index())
    upload.erase(bucket, draft.upload, rng.sample(indexes, len(indexes) // 2))
    number, content = int(name.rpartition("/")[2]), bucket.get(name)[0]
    kept = sorted(places_in(store, draft.upload))
    assert scan(draft.upload, number, content) == (kept, True)

    victim = kept.pop(rng.randrange(len(kept)))
    damaged = flipped(content, victim.start % upload.FIRST_START + rng.randrange(victim.length))
    assert scan(draft.upload, number, damaged) == (kept, False)


async def test_a_part_that_was_cut_short_fails_like_any_other_damage(lost):
    lost.spoil(lambda content: content[:5], "1")
    with pytest.raises(BucketError, match="damaged"):
        lost.served(lost.leader.archive)


@pytest.mark.parametrize("shard", ["was added", "has only expired uploads"])
async def test_a_shard_with_no_upload_writes_nothing_to_another_place(tmp_path, store, shard):
    other = FaultyStore(random.Random(0))
    async with (
        leading(tmp_path / "0", store, b"a") as first,
        leading(tmp_path / "1", store, b"a") as added,
    ):
        added.partition = 1
        first.end_job()
        await first.run(first.uploader.upload)
        first.propose(0, 0, Expired(first.ledger.last_ended_s))
        leader = added if shard == "was added" else first
        leader.end_job()
        leader.archiver.bucket._bucket = Bucket(lambda: other)
        with pytest.raises(BucketError, match="another one"):
            await leader.run(leader.uploader.upload)
        assert not other.contents()
        leader.archiver.bucket._bucket = Bucket(lambda: store)
        await leader.run(leader.uploader.upload)
        assert leader.ledger.uploads.kept


async def test_a_row_whose_erasure_the_log_has_lost_is_erased_all_the_same(lost):
    leader = lost.leader
    leader.delete(2)
    leader.store()
    leader.ledger.uploads.to_erase.clear()
    for work in leader.uploader.patrol, leader.uploader.erase:
        await leader.run(work)
    assert lost.stored() == leader.kept


def copy_state(live, copy):
    """As a clone or a recovery would have it, after an election of its own."""
    while copy.shard.commit < live.shard.commit:
        copy.propose(0, 0, None)
    for row in live.kept.values():
        copy.ledger._add_row(row)
    copy.kept, copy.ledger.uploads = dict(live.kept), live.ledger.uploads.copy()
    copy.term += 1
    copy.shard.append(Entry(copy.term, (copy.shard.commit + 1) / 10, None))
    copy.shard.commit_through(copy.shard.log.last_index)


@pytest.mark.parametrize("cluster", [(b"a",), (b"b", (b"a",))], ids=["clone", "rehearsal"])
async def test_a_copy_destroys_nothing_until_the_live_cluster_has_stopped(
    tmp_path, lost, monkeypatch, cluster
):
    live, sleep = lost.leader, asyncio.sleep

    async def while_the_live_leader_looks(seconds):
        if seconds > 0.01:
            await live.uploader.claim.keep()
        await sleep(seconds)

    monkeypatch.setattr(uploader, "SETTLING_S", 0.25)
    async with leading(tmp_path / "copy", lost.store, *cluster) as copy:
        copy_state(live, copy)
        own = copy.uploader
        copy.delete(1)
        with monkeypatch.context() as patch:
            patch.setattr(asyncio, "sleep", while_the_live_leader_looks)
            with suppress(Contested):
                await copy.run(own.erase)
            with pytest.raises(Contested):
                await copy.run(own.adopt)
            with pytest.raises(BucketError, match="adopt-bucket"):
                await Lost(copy, None, lost.store).mend(lost.name, gives_up=True)
            copy.propose(0, 0, Expired(1e9))
            with suppress(Contested):
                await copy.run(own.expire)
        assert lost.stored() == live.kept

        for work in own.adopt, own.expire:
            await copy.run(work)
        assert not any("/uploads/" in name for name in lost.store.contents())
        with pytest.raises(Contested):
            await live.uploader.claim.require_alone()


async def test_a_list_from_within_the_wait_permits_nothing(tmp_path, lost, monkeypatch):
    monkeypatch.setattr(uploader, "SETTLING_S", 0.5)
    async with leading(tmp_path / "clone", lost.store, b"a") as clone:
        copy_state(lost.leader, clone)
        await clone.uploader.claim.keep()
        call = clone.archiver.bucket.call

        async def with_a_late_answer(work):
            answer = await call(work)
            clone.archiver.bucket.call = call
            await lost.leader.uploader.claim.keep()
            await asyncio.sleep(1.1)
            return answer

        clone.archiver.bucket.call = with_a_late_answer
        with pytest.raises(Contested):
            await clone.uploader.claim.require_alone()


@open_bug("L115", "the copy has erased")
@pytest.mark.parametrize("cluster", [(b"a",), (b"b", (b"a",))], ids=["clone", "rehearsal"])
async def test_a_copy_erases_nothing_while_the_live_cluster_is_down(tmp_path, lost, cluster):
    async with leading(tmp_path / "copy", lost.store, *cluster) as copy:
        copy_state(lost.leader, copy)
        copy.delete(1)
        with suppress(Contested):
            if copy.uploader.awaits_adoption:
                await copy.run(copy.uploader.adopt)
            await copy.run(copy.uploader.erase)
        assert lost.stored() == lost.leader.kept, "the copy has erased a live job"


async def test_the_next_leader_is_no_rival(tmp_path, lost):
    async with leading(tmp_path / "next", lost.store, b"a") as successor:
        copy_state(lost.leader, successor)
        successor.delete(1)
        await successor.run(successor.uploader.erase)
        assert lost.stored() == successor.kept
        assert sum("/claims/" in name for name in lost.store.contents()) == 1


async def test_a_clone_on_other_hosts_takes_no_silence_for_absence(tmp_path, lost):
    async with leading(tmp_path / "clone", lost.store, b"a", (), "spare") as clone:
        copy_state(lost.leader, clone)
        clone.delete(1)
        with pytest.raises(Contested):
            await clone.run(clone.uploader.erase)
        assert lost.stored() == lost.leader.kept
        for work in clone.uploader.adopt, clone.uploader.erase:
            await clone.run(work)
        assert lost.stored() == clone.kept
