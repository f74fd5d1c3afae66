"""Archives whose segments are replaced by stubs, against a plain model."""

import errno
import math
import random
import shutil
import threading
from contextlib import ExitStack, closing, suppress
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from support.archive_model import SHARDS, ArchiveModel, change, compare, ended_s, random_row
from support.archive_rows import (
    all_rows,
    deletion_of,
    deletion_row,
    job_row,
    segment_files,
    slot_of,
    text_in,
)
from support.memory_bucket import FaultyStore

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.records import Facts, Verdict
from keelhaul.jobs.uploads import Uploads
from keelhaul.storage.any_format import copy_archive, remains_of
from keelhaul.storage.archive import Archive, frames, listing, reader, segment, upkeep
from keelhaul.storage.archive.read_back import ReadBack
from keelhaul.storage.archive.remains import best_of
from keelhaul.storage.archive.stub import reading
from keelhaul.storage.bucket import expiry, upload
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.turns import in_turn, on_idle_thread
from keelhaul.storage.errors import BucketError, InBucket


class Uploaded:
    """A bucket, and each shard's committed uploads."""

    def __init__(self):
        self.store = FaultyStore(random.Random(0))
        self.bucket = Bucket(lambda: self.store)
        self.uploads = [Uploads() for _ in range(SHARDS)]
        self.expired_s = {}

    def add(self, shard, rows):
        uploads = self.uploads[shard]
        if rows := [row for row in rows if row.index > uploads.through and not row.is_deletion]:
            draft = upload.Draft((b"id", 0, shard), uploads.through)
            for start in range(0, len(rows), 7):
                self.bucket.create(*draft.part(rows[start : start + 7]))
            self.bucket.create(*draft.index())
            uploads.kept.append(draft.upload)

    def offload(self, archive, ended_by_s=math.inf):
        with self.reading():
            return [
                archive.offload(each, uploads.between(each.info.after, each.info.through))
                for shard, uploads in enumerate(self.uploads)
                for each in list(archive.to_offload(shard, ended_by_s, uploads))
            ]

    def reading(self):
        return reading(self.bucket, self.expired_s)


@pytest.fixture
def far():
    return Uploaded()


@pytest.fixture
def stubbed(tmp_path, far):
    """An archive with rows 1 to 20 in one stub."""
    with closing(Archive(tmp_path / "stubbed")) as archive:
        archive.store([RowRange(0, ROWS, 20)])
        archive.seal()
        far.add(0, ROWS)
        assert far.offload(archive) == [True]
        yield archive


ROWS = [replace(job_row(0, n), facts=Facts("", 1, True, {})) for n in range(1, 21)]


def ended(archive):
    return archive.sums(0, 0, "workflow", None).by_name[""]["ended"]


def copy_into(target, source, shard=0):
    while (after := target.archived().get(shard, Coverage()).whole_through) < (
        held := source.archived()[shard]
    ).through:
        target.store([source.copy_page(shard, after, 2000)._replace(term=held.term)])


def random_step(rng, model, far):
    """Adds rows, and lets the bucket follow some way behind. Returns the archive's calls."""
    shard = rng.randrange(SHARDS)
    after = model.archived.get(shard, Coverage()).through
    rows = [random_row(rng, shard, after + 2 * n + 1) for n in range(rng.choice([1, 20, 90]))]
    runs = [RowRange(shard, rows, rows[-1].index + 1, after)]
    model.store(runs)
    if rng.random() < 0.6:
        far.add(shard, model.of_shard(shard)[: -rng.randint(1, 30)])
    kept, uploads = {row.index for row in model.of_shard(shard)}, far.uploads[shard]
    for each in rng.sample(uploads.kept, len(uploads.kept) // 3):
        upload.erase(far.bucket, each, list(set(range(each.after, each.through + 1)) - kept))
    if rng.random() < 0.1:
        model.expire(shard, ended_s(after) * rng.random())
        far.expired_s[shard] = model.expired_s(shard)
        uploads.expire(model.expired_s(shard))
        expiry.remove(far.bucket, upload.folder_of(b"id", 0, shard), uploads.expired)
    return [("store", runs), *(("expire", n, model.expired_s(n)) for n in range(SHARDS))]


@pytest.mark.parametrize("seed", range(3))
def test_it_behaves_like_a_list_of_rows_though_any_write_may_fail_or_be_the_last(
    tmp_path, far, monkeypatch, seed
):
    rng, model, archive, replaced = random.Random(seed), ArchiveModel(), None, []
    monkeypatch.setattr(segment, "TEXT_BYTES", 8000)
    monkeypatch.setattr(reader, "_PARTS_A_CALL", 2)
    monkeypatch.setattr(upkeep, "_MOST_ERASED", 1)
    monkeypatch.setattr(upload, "_PAGES_A_CHUNK", 3)

    def sometimes_torn(descriptor, content, offset, write=frames.write_all):
        if rng.random() < 0.04:
            write(descriptor, content[: rng.choice([0, len(content) // 2, None])], offset)
            raise rng.choice([OSError(errno.EIO, "planted"), SystemExit()])
        write(descriptor, content, offset)

    monkeypatch.setattr(frames, "write_all", sometimes_torn)
    for _ in range(40):
        calls = random_step(rng, model, far) + [("tidy",)] * rng.choice([0, 2, 9])
        while calls:
            try:
                change(archive := archive or Archive(tmp_path), calls)
                replaced += far.offload(archive, rng.choice([2000, math.inf]))
                calls = None
            except OSError:
                pass
            except SystemExit:
                archive = archive and archive._upkeep.close()
        with far.reading():
            compare(rng, archive, model)
            # With a failing bucket, a read gives the right answer or none.
            far.store.fault_rate = 0.05
            with suppress(BucketError):
                compare(rng, archive, model)
            far.store.fault_rate = 0.0
    assert sum(replaced) > 5


def test_no_text_stays_and_only_old_jobs_need_the_bucket(stubbed, far, tmp_path):
    assert b"<text" not in text_in(tmp_path) + b"".join(far.store.contents().values())
    stubbed.store([RowRange(0, [deletion_row(21, "0-1"), new := job_row(0, 99)], 99, 20)])
    assert stubbed.find(new.key_hash) == new and stubbed.find(slot_of("unused")) is None
    assert stubbed.find(slot_of("0-1")).is_deletion and ended(stubbed) == 20
    listed = stubbed.summaries(None, None, None, 10, {})
    assert [job.id for job in listed.jobs] == [new.job_id]
    for read in (
        lambda: stubbed.find(ROWS[1].key_hash),
        lambda: stubbed.summaries(None, None, listed.before, 10, {}),
        lambda: stubbed.jobs_after(0, 0, 10, "tenant-1"),
    ):
        with pytest.raises(InBucket):
            read()
    with far.reading():
        assert all_rows(stubbed, 0)[:19] == ROWS[1:]


def test_a_list_asks_many_stubs_at_once_and_an_emptied_one_only_once(tmp_path, far, monkeypatch):
    waves, together = [], listing.together
    monkeypatch.setattr(listing, "_STUBS_FOR_S", math.inf)
    monkeypatch.setattr(listing, "together", lambda own: waves.append(len(own)) or together(own))
    with closing(Archive(tmp_path)) as archive, far.reading():
        for row in ROWS:
            archive.store([RowRange(0, [row], row.index, row.index - 1)])
            archive.seal()
            far.add(0, [row])
        far.offload(archive)
        archive.store([RowRange(0, [deletion_row(20 + n, f"0-{n}") for n in range(2, 20)], 40, 20)])
        for expected in [1, 19], [1, 1]:
            listed = archive.summaries(None, None, (ROWS[-1].created_at, "z"), 100, {})
            assert ([job.id for job in listed.jobs], waves) == (["job_0-20", "job_0-1"], expected)
            waves.clear()


@pytest.mark.parametrize("bound", [None, (500.0, "")])
def test_a_list_of_a_batch_gets_further_with_each_call(tmp_path, far, monkeypatch, bound):
    """Each stub has one job of the batch, beside a much newer one."""
    asked, together = [], listing.together
    monkeypatch.setattr(listing, "_STUBS_FOR_S", 0)
    monkeypatch.setattr(listing, "together", lambda own: asked.extend(own) or together(own))
    with closing(Archive(tmp_path)) as archive, far.reading():
        for n in range(1, 61):
            old = replace(job_row(0, 2 * n - 1), tenant="batch", created_at=float(n))
            rows = [old, replace(job_row(0, 2 * n), created_at=1000.0 + n)]
            archive.store([RowRange(0, rows, 2 * n, 2 * n - 2)])
            archive.seal()
            far.add(0, rows)
        far.offload(archive)

        def newest(count):
            found, before = [], bound
            while len(found) < count:
                listed = archive.summaries("batch", None, before, 3, {})
                found, before = found + listed.jobs, listed.before
            return [job.created_at for job in found[:count]]

        assert newest(3) == [60, 59, 58] and len(asked) < 2 * 60
        asked.clear()
        assert newest(3) == [60, 59, 58] and len(asked) < 10
        assert newest(60) == list(range(60, 0, -1))


def test_a_stub_counts_after_a_crash_on_a_full_disk(tmp_path, far, monkeypatch):
    def no_room(*_):
        raise OSError(errno.ENOSPC, "planted")

    with closing(Archive(tmp_path / "full")) as archive:
        archive.store([RowRange(0, ROWS, 20)])
        archive.seal()
        far.add(0, ROWS)
        with monkeypatch.context() as patch, pytest.raises(OSError, match="planted"):
            patch.setattr("keelhaul.storage.files.write_atomically", no_room)
            far.offload(archive)
        shutil.copytree(tmp_path / "full", tmp_path / "crashed")
    with closing(Archive(tmp_path / "crashed")) as archive, far.reading():
        assert all_rows(archive, 0) == ROWS


def test_readers_wait_for_the_bucket_together_though_they_work_in_turn(stubbed, far, monkeypatch):
    monkeypatch.setattr(upload, "_FIRST_READ_BYTES", upload._HEAD_BYTES)
    all_waiting = threading.Barrier(8, timeout=60)

    def get_ranges(name, **ranges):
        if not name.endswith("index"):
            all_waiting.wait()
        return far.store.objects.get_ranges(name, **ranges)

    def find(row):
        with reading(bucket, {}):
            return in_turn(lambda: stubbed.find(row.key_hash))

    bucket = Bucket(lambda: SimpleNamespace(get_ranges=get_ranges))
    found = [on_idle_thread(partial(find, row)) for row in ROWS[:8]]
    assert [each.result(90) for each in found] == ROWS[:8]


def test_a_verdict_stays_counted_when_it_is_deleted_with_its_uploaded_job(stubbed):
    verdict = replace(deletion_row(21, ""), tenant="t", facts=Verdict(True, 0.1))
    verdict = replace(verdict, key_hash=ROWS[0].key_hash[:8] + bytes(8))
    gone = [deletion_row(22, "0-1"), replace(deletion_row(23, ""), key_hash=verdict.key_hash)]
    stubbed.store([RowRange(0, [verdict], 21, 20), RowRange(0, gone, 23, 21)])
    assert stubbed.sums(0, 0, "workflow", None).by_name[""]["labelled"] == 1


@pytest.mark.parametrize("lacking", ["a row", "a part", "a byte", "the index", "the segment's row"])
def test_a_copy_stays_unless_the_upload_matches_it(tmp_path, far, lacking):
    with closing(Archive(tmp_path)) as archive:
        own = ROWS[lacking == "the segment's row" :]
        archive.store([RowRange(0, own, 20)])
        archive.seal()
        far.add(0, [row for row in ROWS if (lacking, row.index) != ("a row", 5)])
        folder = upload.name_of(far.uploads[0].kept[0])
        name = {"a part": "1", "the index": "index"}.get(lacking)
        far.bucket.delete([f"{folder}/{name}"])
        if lacking == "a byte":
            far.store.objects.put(f"{folder}/1", far.bucket.get(f"{folder}/1")[0][:-1])
        with suppress(BucketError):
            far.offload(archive)
        assert text_in(tmp_path).count(b"<text") == (1 if lacking == "a row" else len(own))
        with far.reading():
            assert all_rows(archive, 0) == own


@pytest.mark.parametrize("name", ["1", "index"])
@pytest.mark.parametrize("harm", ["flip", "zero", "cut", "remove"])
def test_a_damaged_object_is_an_error_and_never_an_absence(stubbed, far, name, harm):
    name = f"{upload.name_of(far.uploads[0].kept[0])}/{name}"
    content = far.bucket.get(name)[0]
    harmed = {"flip": bytes(byte ^ 1 for byte in content), "zero": bytes(len(content))}
    far.bucket.delete([name])
    if harm != "remove":
        far.bucket.create(name, harmed.get(harm, content[:16]))
    with reading(Bucket(lambda: far.store), {}), pytest.raises(BucketError):
        stubbed.find(ROWS[0].key_hash)


@pytest.mark.parametrize("held", [0, 8])
def test_a_peer_copies_a_stub_without_the_bucket(stubbed, far, tmp_path, held):
    with closing(Archive(tmp_path / "peer")) as peer:
        peer.store([RowRange(0, ROWS[:held], held), RowRange(0, [deletion_row(21, "0-9")], 21, 20)])
        copy_into(peer, stubbed)
        assert peer.archived() == {0: Coverage(21)} and peer.find(slot_of("unused")) is None
        peer.seal()
        if held:
            with pytest.raises(BucketError):
                ended(peer)
            far.offload(peer)
        # As in any backfill, sums that are made again leave out the deleted job.
        assert ended(peer) == (19 if held else 20)
        with far.reading():
            assert all_rows(peer, 0)[:-1] == ROWS[:8] + ROWS[9:]


def test_a_deletion_in_a_stub_reaches_the_text_of_a_peer_that_was_away(stubbed, far, tmp_path):
    stubbed.store([RowRange(0, later := [deletion_row(21, "0-3"), job_row(0, 22)], 22, 20)])
    stubbed.seal()
    far.add(0, later)
    assert far.offload(stubbed) == [True]
    with closing(Archive(tmp_path / "peer")) as peer:
        peer.store([RowRange(0, ROWS, 20)])
        copy_into(peer, stubbed)
        assert peer.deletions_after(0, 0)[0] == later[:1] and b"<text 0-3>" not in text_in(tmp_path)


@pytest.mark.parametrize("lost", ["*.rows", "*.index", "*.run", "manifest", "*.r*"])
def test_a_stub_outlasts_the_loss_of_a_file(stubbed, far, tmp_path, lost):
    stubbed.close()
    for path in list(tmp_path.rglob(lost)):
        path.unlink()
    with closing(Archive(tmp_path / "stubbed")) as archive:
        archive.abandon_damaged(check_first=True)
        with far.reading():
            assert archive.find(ROWS[3].key_hash) == ROWS[3]
        archive.seal()
        far.offload(archive)
        archive.seal()
        assert segment_files(tmp_path / "stubbed") and ended(archive) == 20
        assert archive.find(slot_of("unused")) is None
        with far.reading():
            assert [archive.find(row.key_hash) for row in ROWS] == all_rows(archive, 0) == ROWS


def test_a_segment_that_a_crash_left_beside_its_stub_goes_once_the_bucket_gives_it(tmp_path, far):
    with closing(Archive(tmp_path)) as archive:
        archive.store([RowRange(0, ROWS, 20)])
        archive.seal()
        left = {path: path.read_bytes() for path in tmp_path.glob("segments/*")}
        far.add(0, ROWS)
        assert far.offload(archive) == [True]
    for path, content in left.items():
        path.write_bytes(content)
    with closing(Archive(tmp_path)) as archive:
        (stray,) = archive.strays()
        check = ReadBack(archive, 0, *stray.bounds(20), best_of(stray.rows(0, 0, 20)))
        with pytest.raises(InBucket):
            check.step()
        archive.discard(stray, check)
        assert stray.path.exists()
        with far.reading():
            while not check.is_done:
                check.step()
        archive.discard(stray, check)
        assert not stray.path.exists()


@pytest.mark.parametrize("how", ["backup", "recovery", "stray"])
def test_a_stub_is_copied_between_folders_without_the_bucket(stubbed, far, tmp_path, how):
    source, target = tmp_path / "stubbed", tmp_path / "target"
    if how == "backup":
        copy_archive(source, target)
    elif how == "stray":
        shutil.copyfile(source / "manifest", segment_files(source, "index")[0])
    with closing(Archive(target)) as archive, ExitStack() as opened:
        for remains in remains_of(source, opened) * (how != "backup"):
            archive.store(list(remains.readable(0, 0, 20)))
        assert archive.likely_indexes([ROWS[0].key_hash, slot_of("")]) == {ROWS[0].key_hash: 20}
        with far.reading():
            assert all_rows(archive, 0) == ROWS and ended(archive) == 20


@pytest.mark.parametrize("held", [0, 5, 12])
def test_a_copied_stub_counts_a_job_that_was_deleted_from_the_bucket(tmp_path, stubbed, far, held):
    stubbed.store([RowRange(0, [deletion_of(ROWS[8], 21)], 21, 20)])
    with closing(Archive(tmp_path / "peer")) as peer:
        peer.store([RowRange(0, ROWS[:held], held)])
        copy_into(peer, stubbed)
        peer.seal()
        far.offload(peer)
        assert ended(peer) == ended(stubbed) == 20


@pytest.mark.parametrize("first_is", ["kept", "deleted", "expired", "expired in the archive"])
def test_the_rest_of_a_stub_hides_no_text_and_no_later_job_of_its_key(tmp_path, far, first_is):
    first, second = job_row(0, 1, key="k"), job_row(0, 9, key="k")
    later = [deletion_row(8, "k")] * (first_is == "deleted") + [second] * (first_is != "kept")
    rows = [first, *later, other := job_row(0, 10)]
    with closing(Archive(tmp_path / "a")) as source, closing(Archive(tmp_path / "b")) as merged:
        source.store([RowRange(0, rows, 10)])
        source.seal()
        far.add(0, rows)
        assert far.offload(source) == [True]
        merged.store([RowRange(0, [first], 5)])
        copy_into(merged, source)
        if first_is == "kept":
            far.bucket.delete(list(far.bucket.names("")))
            upload.forget_index(far.bucket, far.uploads[0].kept[0])
            with far.reading(), pytest.raises(BucketError):
                merged.find(other.key_hash)
        elif first_is == "expired":
            far.expired_s[0] = first.ended_s
        elif first_is == "expired in the archive":
            merged.expire(0, first.ended_s)
        with far.reading():
            assert merged.find(first.key_hash) == (first if first_is == "kept" else second)
