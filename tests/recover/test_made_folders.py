"""What `keelhaul recover` takes from odd folders, and what it says of them."""

import random
import socket
from contextlib import closing

import pytest
from click.testing import CliRunner
from msgspec.structs import replace
from support.disk_faults import flip_bit
from support.made_folders import TERM, accepted, ended, key_hash, make_folder, served_jobs
from support.memory_bucket import FaultyStore

from keelhaul.cli import main
from keelhaul.disk.dating import in_utc
from keelhaul.jobs.blanking import BLANK
from keelhaul.jobs.outlasting import Outlasting
from keelhaul.jobs.records import Deleted, Entry
from keelhaul.jobs.uploads import Uploads
from keelhaul.local.ports import free_ports
from keelhaul.membership.identity import read_identity
from keelhaul.membership.worker_label import label
from keelhaul.recover.recovery import recover
from keelhaul.recover.survivors import read_log
from keelhaul.storage import files
from keelhaul.storage.archive import Archive, frames
from keelhaul.storage.archive.segment import info_of
from keelhaul.storage.archive.stub import reading
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.upload import Draft
from keelhaul.storage.errors import StorageError, WrongFolder
from keelhaul.storage.log import WriteAheadLog

RECORDS = ended(*range(6))
IDS = [f"job_{n}" for n in range(6)]


def offload(data, source):
    """Uploads the jobs of `source`, and leaves `data` with stubs. Returns the bucket."""
    store, draft = FaultyStore(random.Random(0)), Draft((b"cluster", 0, 0), 0)
    bucket = Bucket(lambda: store)
    with closing(Archive(source / "worker-0" / "archive")) as archive:
        bucket.create(*draft.part(archive.page(0, 0, 1 << 30)[0]))
    bucket.create(*draft.index())
    with closing(Archive(data / "worker-0" / "archive")) as archive, reading(bucket, {}):
        archive.seal()
        for segment in list(archive.to_offload(0, 1e9, Uploads([draft.upload]))):
            assert archive.offload(segment, [draft.upload])
    return bucket


@pytest.mark.parametrize("stubs_are_in", ["a", "b"])
def test_text_is_taken_in_place_of_a_stub(tmp_path, stubs_are_in):
    make_folder(tmp_path / "a", RECORDS if stubs_are_in == "a" else RECORDS[:2])
    others = [make_folder(tmp_path / name, RECORDS) for name in "bc"]
    offload(tmp_path / stubs_are_in, tmp_path / "c")
    recover(tmp_path / "a", others)
    assert served_jobs(tmp_path / "a") == IDS


def test_older_text_replaces_only_its_part_of_a_stub_and_undoes_no_deletion(tmp_path):
    data = make_folder(tmp_path / "a", [*RECORDS, Deleted(key_hash(0), 2)])
    bucket = offload(data, make_folder(tmp_path / "c", RECORDS))
    recover(data, [make_folder(tmp_path / "b", RECORDS[:4])])
    with closing(Archive(data / "worker-0" / "archive")) as archive:
        assert [row.job_id for row in archive.copy_page(0, 0, 1 << 30).rows] == ["job_1"]
        with reading(bucket, {}):
            assert [archive.find(key_hash(n)).job_id for n in range(6)] == ["", *IDS[1:]]


def test_no_index_that_an_upload_has_is_used_again(tmp_path):
    data = make_folder(tmp_path / "a", RECORDS[:6])
    offload(data, make_folder(tmp_path / "b", RECORDS))
    recover(data)
    assert read_log(read_identity(data), data / "worker-0" / "log")[0].commit > len(RECORDS)


def test_what_a_node_set_aside_when_it_joined_afresh_is_taken_too(tmp_path):
    files.set_aside(make_folder(data := tmp_path / "a", RECORDS) / "worker-0")
    recover(make_folder(data, RECORDS[:2]))
    assert served_jobs(data) == IDS


@pytest.mark.parametrize("offset", [0, 9, 40])
def test_one_wrong_byte_of_the_only_identity_is_mended(tmp_path, offset):
    flip_bit(make_folder(data := tmp_path / "a", RECORDS) / "identity", offset)
    recover(data)
    assert served_jobs(data) == IDS and read_identity(data).layout.former_ids == (b"cluster",)


@pytest.mark.parametrize("harm", [files.remove, lambda path: path.write_bytes(bytes(99))])
def test_a_folder_with_no_identity_is_taken_if_its_log_is_of_the_same_cluster(tmp_path, harm):
    data, own = make_folder(tmp_path / "a", RECORDS[:2]), make_folder(tmp_path / "b", RECORDS)
    foreign = make_folder(tmp_path / "c", ended(7, 8), term=TERM + 4096)
    for folder in own, foreign:
        harm(folder / "identity")
    with pytest.raises(WrongFolder, match="does not show that it belongs"):
        recover(data, [foreign])
    recover(data, [own])
    assert served_jobs(data) == IDS


@pytest.mark.parametrize("old", [ended(3, name="old"), [accepted(3, "old")]])
@pytest.mark.parametrize("new", [ended(3, name="new"), [accepted(3, "new")]])
@pytest.mark.parametrize("homes", [(0, 1), (0, 3), (1, 3)])
def test_a_key_that_was_used_again_in_a_later_partition_keeps_only_that_job(
    tmp_path, old, new, homes
):
    partitions = [ended(7), ended(11), ended(2), ended(15)]
    partitions[homes[0]] += old
    partitions[homes[1]] += new
    recover(data := make_folder(tmp_path / "a", *partitions, generations=(2, 4)))
    assert served_jobs(data) == ["job_11", "job_15", "job_2", "job_7", "new"]


def test_an_older_folders_addresses_do_not_hide_a_live_majority(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as live:
        ports = {"a": live.getsockname()[1], "b": free_ports(1)[0]}
        for name, port in ports.items():
            folder = make_folder(tmp_path / name, RECORDS)
            addresses = dict.fromkeys("bc", f"127.0.0.1:{port}")
            replace(read_identity(folder), addresses=addresses).save(folder)
        with pytest.raises(StorageError, match="still answers"):
            recover(tmp_path / "a", [tmp_path / "b"])


def test_partitions_that_only_the_log_knows_of_are_recovered(tmp_path):
    data = make_folder(tmp_path / "a", ended(0), ended(1), generations=(2,))
    identity = read_identity(data)
    replace(identity, layout=replace(identity.layout, generations=())).save(data)
    recover(data)
    assert served_jobs(data) == IDS[:2]


def test_a_log_that_a_start_set_aside_for_one_bit_of_its_manifest_is_taken(tmp_path):
    data = make_folder(tmp_path / "a", [accepted(0)])
    flip_bit(data / "worker-0" / "log" / "manifest", 20)
    with closing(WriteAheadLog(data / "worker-0" / "log")) as log:
        assert not list(log.replay())
    recover(data)
    assert served_jobs(data) == IDS[:1]


def printed_by_recover(data):
    done = CliRunner().invoke(main, ["recover", "--data", str(data)])
    assert done.exit_code == 0, done.output
    return done.output


def test_the_printed_time_is_that_of_the_log_that_ends_first(tmp_path):
    early, late = 1.7e9, 1.7e9 + 3600
    behind = [accepted(0, at=early), accepted(2, at=early + 1), *ended(4, at=late)]
    data = make_folder(tmp_path / "a", behind, [accepted(1, at=late)], logged=1)
    assert f"last entry is of {in_utc(early)}" in printed_by_recover(data)


def test_no_time_is_promised_if_a_partition_has_lost_its_log(tmp_path):
    data = make_folder(tmp_path / "a", ended(0), ended(1))
    flip_bit(min(data.glob("worker-1/log/*.segment")), 30)
    printed = printed_by_recover(data)
    assert "last entry is of" not in printed and "log is damaged" in printed


def test_a_job_that_a_full_node_knew_to_be_deleted_does_not_run(tmp_path):
    data = make_folder(tmp_path / "a", [accepted(1), replace(accepted(2), body=BLANK)])
    recover(data)
    assert served_jobs(data) == ["job_1"]


# Job 1 ends and expires after the log's end. Job 2 never ends.
OUTLASTED = [accepted(1), accepted(2), *ended(1, 3), *ended(4, 5, 6), *ended(7)]


def expire_first_segment(data, index=14):
    with closing(Archive(data / "worker-0" / "archive")) as archive:
        archive.expire(0, 6.0)
        archive.note_outlasting(0, Outlasting.of(6.0, index, [[Entry(TERM, 2.0, accepted(2))]], []))
        archive.seal()
    return data


@pytest.mark.parametrize("is_own", [True, False])
def test_an_old_log_revives_no_expired_job_and_loses_no_unfinished_one(tmp_path, is_own):
    newer = expire_first_segment(make_folder(tmp_path / "a", OUTLASTED, logged=2))
    data = newer if is_own else make_folder(tmp_path / "b", OUTLASTED[:2])
    recover(data, [newer])
    assert served_jobs(data) == [f"job_{n}" for n in (2, 4, 5, 6, 7)]


def test_a_job_that_may_have_ended_in_a_gap_runs_again(tmp_path):
    data = expire_first_segment(make_folder(tmp_path / "a", OUTLASTED, logged=2))
    first = min(data.glob("worker-0/archive/segments/*"))
    for path in first.parent.glob(f"{first.stem}.*"):
        path.unlink()
    recover(data)
    assert served_jobs(data) == ["job_1", "job_2", "job_7"]


def test_what_an_archive_noted_says_nothing_of_a_later_log(tmp_path):
    """A recovered cluster's clock may begin before the time of that note."""
    data = make_folder(tmp_path / "a", [*OUTLASTED, accepted(8)])
    with closing(Archive(data / "worker-0" / "archive")) as archive:
        archive.note_outlasting(0, Outlasting(99.0, 14, frozenset()))
    recover(data)
    assert {"job_2", "job_8"} <= set(served_jobs(data))


def test_a_torn_erasure_in_a_damaged_segment_costs_no_other_job(tmp_path):
    data = make_folder(tmp_path / "a", [*RECORDS, Deleted(key_hash(1), 4)])
    path = min(data.glob("worker-0/archive/segments/*.rows"))
    found = frames.scan(path, info_of(path.stem).mark)
    flip_bit(path, next(each.end - 1 for each in found if each.kind == frames.Kind.ERASED))
    path.with_suffix(".index").unlink()
    recover(data)
    assert served_jobs(data) == [each for each in IDS if each != "job_1"]


@pytest.mark.parametrize("was_recovered", [False, True])
@pytest.mark.parametrize("cluster_id", [b"cluster", b"another", None])
def test_only_the_clusters_own_set_aside_folder_is_taken(tmp_path, cluster_id, was_recovered):
    data, other = make_folder(tmp_path / "a", RECORDS[:2]), make_folder(tmp_path / "b", RECORDS)
    aside = (other / "worker-0").rename(data / "worker-0.damaged-1")
    if cluster_id:
        label(aside, cluster_id)
    identity, former_ids = read_identity(data), (b"another",) * was_recovered
    replace(identity, layout=replace(identity.layout, former_ids=former_ids)).save(data)
    is_own = cluster_id == b"cluster" or not (cluster_id or was_recovered)
    named = []
    if was_recovered and not cluster_id:
        with pytest.raises(WrongFolder, match="may hold jobs of this cluster"):
            recover(data)
        named, is_own = [aside], True
    assert recover(data, named).partitions[0].foreign_folders == ([] if is_own else [str(aside)])
    assert served_jobs(data) == (IDS if is_own else IDS[:1])
