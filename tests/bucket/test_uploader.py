"""A leader's work on a failing bucket, with a real ledger and archive."""

import random
from contextlib import closing, suppress
from functools import partial

import pytest
from support.bucket_leader import Lost, leading, places_in, use_small_limits
from support.memory_bucket import FaultyStore

from keelhaul.api.service import Mending
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Expired, Part, Place
from keelhaul.jobs.unstored import UnstoredJob
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.stub import reading
from keelhaul.storage.bucket import upload
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.remnant import Remnant
from keelhaul.storage.errors import BucketError


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    use_small_limits(monkeypatch)


async def test_text_that_unstored_calls_share_stays_out_of_the_bucket(tmp_path):
    store = FaultyStore(random.Random(0))
    async with leading(tmp_path, store, b"a") as leader:
        for is_unstored in True, False:
            place = Place(b"%d" % is_unstored, b"", 0.0)
            leader.propose(0, 0, Part(place.tree * 16, place, b"text", "job_1", 0.0, is_unstored))
        await leader.run(leader.uploader.upload)
        (uploaded,) = leader.ledger.uploads.kept
        assert [address.row for address in places_in(store, uploaded)] == [2]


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


async def test_an_unstored_job_never_goes_there_and_later_ones_wait_for_its_deletion(tmp_path):
    def uploaded():
        uploads = leader.ledger.uploads.kept
        return [row.index for e in uploads for row in upload.read(bucket, e, places_in(store, e))]

    store = FaultyStore(random.Random(0))
    bucket = Bucket(lambda: store)
    async with leading(tmp_path, store, b"a") as leader:
        for _ in range(3):
            leader.end_job()
        first, row, last = leader.kept.values()
        leader.ledger.unstored.add(UnstoredJob(row.key_hash, row.job_id, row.index, row.ended_s))
        for _ in range(2):
            await leader.run(leader.uploader.upload)
            assert uploaded() == [first.index]
        leader.delete(row.index)
        await leader.run(leader.uploader.upload)
        assert uploaded() == [first.index, last.index]
        assert not leader.ledger.uploads.count_erasures()


async def test_a_look_finds_the_home_missing_only_once_there_is_one(tmp_path):
    """B175. It is all that a follower does in the bucket for up to `local_s`."""
    store, other = FaultyStore(random.Random(0)), FaultyStore(random.Random(0))
    async with leading(tmp_path, store, b"a") as leader:
        await leader.run(leader.uploader.look)
        assert not store.contents()
        await leader.run(leader.uploader.patrol)
        await leader.run(leader.uploader.look)
        leader.archiver.bucket._bucket = Bucket(lambda: other)
        with pytest.raises(BucketError, match="home is missing"):
            await leader.run(leader.uploader.look)
        assert not other.contents()


async def test_nothing_goes_to_another_bucket(tmp_path):
    store, other = FaultyStore(random.Random(0)), FaultyStore(random.Random(0))
    async with leading(tmp_path, store, b"a") as leader:
        leader.end_job()
        await leader.run(leader.uploader.upload)
        await leader.run(leader.uploader.patrol)
        leader.end_job()
        leader.archiver.bucket._bucket = Bucket(lambda: other)
        give_up = partial(leader.uploader.mend, b"a".hex(), Mending(), gives_up=True)
        for work in leader.uploader.upload, leader.uploader.patrol, give_up:
            with pytest.raises(BucketError, match="another one"):
                await leader.run(work)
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


@pytest.fixture
async def lost(tmp_path):
    store = FaultyStore(random.Random(0))
    async with leading(tmp_path / "leader", store, b"a") as leader:
        with closing(Archive(tmp_path / "peer")) as peer:
            await (made := Lost(leader, peer, store)).fill()
            yield made


EVERY_OBJECT = ("index", *map(str, range(1, 10)))


@pytest.mark.parametrize("harm", [None, lambda _: b"", lambda content: content[:-9]])
@pytest.mark.parametrize("objects", [["2"], ["index"], EVERY_OBJECT])
async def test_a_lost_upload_is_made_again_from_a_peer_without_its_deleted_jobs(
    lost, harm, objects
):
    leader = lost.leader
    lost.spoil(harm, *objects)
    # The peer never hears of these.
    leader.delete(3)
    await leader.run(leader.uploader.patrol)
    assert lost.stored() == lost.served(leader.archive) == leader.kept
    leader.delete(7)
    await leader.run(leader.uploader.erase)
    lost.store.repeat_writes()
    assert lost.stored() == leader.kept and not leader.ledger.uploads.count_erasures()


async def test_an_operator_may_mend_an_upload_while_the_patrol_waits_to(lost):
    uploader = lost.leader.uploader
    require_alone = uploader.claim.require_alone
    lost.spoil(None, "1")

    async def mend_meanwhile():
        uploader.claim.require_alone = require_alone
        assert (await lost.mend()).remade == 1

    uploader.claim.require_alone = mend_meanwhile
    await lost.leader.run(uploader.patrol)
    assert lost.stored() == lost.leader.kept


async def test_a_node_with_the_old_index_open_finds_the_new_one(lost, monkeypatch):
    archive, last = lost.leader.archive, lost.leader.kept[9]
    lister = Bucket(lambda: lost.store)
    assert upload.query(lister, lost.upload, "SELECT min(id) FROM rows") == [(1,)]
    lost.drop_first_segment(lost.peer)
    lost.spoil(None, *EVERY_OBJECT)
    await lost.mend(gives_up=True)
    with reading(lost.bucket, {}):
        with suppress(BucketError):
            assert archive.find(last.key_hash) == last
        assert archive.find(last.key_hash) == last
    monkeypatch.setattr(upload, "_INDEX_S", 0)
    assert upload.query(lister, lost.upload, "SELECT min(id) FROM rows") == [(5,)]


async def test_damaged_bytes_are_mended_when_their_object_is_named(lost):
    lost.spoil(lambda content: bytes(len(content)), "1")
    assert await lost.mend(b"a".hex()) == Mending(checked=1)
    assert await lost.mend("another") == Mending()
    assert await lost.mend(f"{lost.name}/1") == Mending(checked=1, remade=1)
    assert lost.stored() == lost.leader.kept


@pytest.mark.parametrize("objects", [["1"], EVERY_OBJECT])
async def test_only_an_operator_gives_jobs_up_and_only_those_with_no_copy(lost, objects):
    leader, places = lost.leader, places_in(lost.store, lost.upload)
    gone = {at.row for at in places[:4] if str(at.start // upload.FIRST_START) in objects}
    lost.drop_first_segment(lost.peer)
    lost.spoil(None, *objects)
    before = lost.store.contents()
    with pytest.raises(BucketError, match=f"{lost.name}.*mend-bucket"):
        await leader.run(leader.uploader.patrol)
    assert (await lost.mend()).lost == [lost.name]
    del leader.peers[1]
    with pytest.raises(BucketError, match="away"):
        await lost.mend(gives_up=True)
    assert lost.store.contents() == before

    leader.peers[1] = lost.peer
    await lost.mend(gives_up=True)
    await leader.run(leader.uploader.patrol)
    left = {index: row for index, row in leader.kept.items() if index not in gone}
    assert gone and lost.served(leader.archive) == lost.served(lost.peer) == left


async def test_a_job_that_is_erased_while_its_upload_is_remade_stays_erased(lost, monkeypatch):
    leader, replace = lost.leader, Remnant.replace
    leader.peers.clear()

    def after_an_erasure(*arguments):
        monkeypatch.setattr(Remnant, "replace", replace)
        with pytest.raises(BucketError):
            upload.erase(lost.bucket, lost.upload, [5])
        replace(*arguments)

    monkeypatch.setattr(Remnant, "replace", after_an_erasure)
    with pytest.raises(BucketError, match="changed meanwhile"):
        await lost.mend()
    leader.delete(5)
    # The abandoned parts still hold it.
    with pytest.raises(BucketError):
        await leader.run(leader.uploader.erase)
    for work in leader.uploader.patrol, leader.uploader.erase:
        await leader.run(work)
    assert lost.stored() == leader.kept and not leader.ledger.uploads.count_erasures()
