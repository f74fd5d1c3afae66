import signal
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner
from msgspec.structs import replace
from support.archive_rows import all_rows, deletion_row, job_row, text_in
from support.disk_faults import PAGE, files_limited_to, flip_bit, overwrite
from support.old_archives import written_by
from support.releases import release

from keelhaul.cli import main
from keelhaul.consensus.membership import Member
from keelhaul.consensus.membership_log import as_record
from keelhaul.consensus.messages import NO_SERIAL, Batch, DurableState, Extend, Transfer
from keelhaul.consensus.replay import founding_batch
from keelhaul.gateway.naming import verdict_key_hash
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.ledger import LedgerImage
from keelhaul.jobs.records import Entry
from keelhaul.jobs.row import LOST, Row
from keelhaul.membership.data_folder import require_own_or_empty
from keelhaul.membership.identity import (
    DISK_FORMAT,
    CannotStart,
    ClusterLayout,
    Identity,
    read_identity,
)
from keelhaul.storage import files
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.contents import removal_paused
from keelhaul.storage.backup import back_up, restore
from keelhaul.storage.log import WriteAheadLog, copy_log
from keelhaul.storage.old_formats.catalog import Catalog

ROWS = [job_row(0, index + 1) for index in range(50)]
IDENTITY = Identity(DISK_FORMAT, "a", ("a",), b"disk", ClusterLayout(b"cluster", 2, ()))
FILES = [
    "identity",
    "worker-0/log/manifest",
    "worker-0/log/000000000001.segment",
    "worker-0/archive/manifest",
    "worker-0/archive/segments/*.rows",
]


def keelhaul(*arguments):
    return CliRunner().invoke(main, [str(argument) for argument in arguments])


def read_worker(folder):
    with (
        closing(WriteAheadLog(folder / "log")) as log,
        closing(Archive(folder / "archive")) as rows,
    ):
        records = list(log.replay())
        # A restored disk is known to be old, so it must not count as intact.
        assert log.damaged and not list(folder.glob("log/*.damaged-*"))
        return records, all_rows(rows, 0)


def names_in(folder):
    return {path.name for path in folder.glob("*")} - {"lock"}


@pytest.fixture
def data(tmp_path):
    data = tmp_path / "data"
    for worker in (data / "worker-0", data / "worker-1"):
        with closing(WriteAheadLog(worker / "log")) as log:
            list(log.replay())
            log.append(founding_batch(1))
        with closing(Archive(worker / "archive")) as archive:
            archive.store([RowRange(0, ROWS, 50)])
        files.write_atomically(worker / "learned", b"weights")
    IDENTITY.save(data)
    return data


@pytest.fixture
def backup(data, tmp_path):
    back_up(data, tmp_path / "backup")
    return tmp_path / "backup"


def test_a_restored_folder_holds_what_the_node_held(data, tmp_path):
    backup, restored = tmp_path / "back ups" / "é?1", tmp_path / "restored"
    (data / "worker-0.damaged-1").mkdir()
    assert "100 archived jobs" in keelhaul("backup", "--data", data, "--to", backup).output
    assert "keelhaul recover" in keelhaul("restore", "--from", backup, "--data", restored).output
    for folder in (backup, restored):
        modes = {(path.is_dir(), path.stat().st_mode & 0o777) for path in folder.rglob("*")}
        assert modes == {(True, 0o700), (False, 0o600)}
    assert names_in(restored) == {"identity", "worker-0", "worker-1"}
    assert read_worker(restored / "worker-1") == ([founding_batch(1)], ROWS)
    assert read_identity(restored) == IDENTITY
    assert files.read_checked(restored / "worker-0" / "learned") == b"weights"


def test_a_large_archive_is_copied_whole(data, tmp_path):
    rows = [job_row(0, index) for index in range(51, 30_001)]
    with closing(Archive(data / "worker-0" / "archive")) as archive:
        archive.store([RowRange(0, rows, 30_000, after=50)])
    made = keelhaul("backup", "--data", data, "--to", tmp_path / "backup")
    assert "30,050 archived jobs" in made.output
    assert (
        keelhaul("restore", "--from", tmp_path / "backup", "--data", tmp_path / "new").exit_code
        == 0
    )
    assert read_worker(tmp_path / "new" / "worker-0")[1] == ROWS + rows


@pytest.mark.parametrize("name", FILES)
def test_a_damaged_node_gives_no_backup(data, tmp_path, name):
    flip_bit(next(data.glob(name)), 25)
    result = keelhaul("backup", "--data", data, "--to", tmp_path / "backup")
    assert result.exit_code == 1 and str(data) in result.output
    assert names_in(tmp_path / "backup") == set()


@pytest.mark.parametrize("name", ["log", "archive", "."])
def test_a_node_that_lacks_a_folder_gives_no_backup(data, tmp_path, name):
    files.remove(data / "worker-1" / name)
    result = keelhaul("backup", "--data", data, "--to", tmp_path / "backup")
    assert result.exit_code == 1 and f"{data / 'worker-1' / name} is missing" in result.output
    assert names_in(tmp_path / "backup") == set()


def test_a_node_that_gives_up_its_archive_meanwhile_gives_no_backup(data, tmp_path, monkeypatch):
    def copy_log_as_the_archive_is_replaced(source, target):
        copy_log(source, target)
        files.set_aside(source.parent / "archive")
        Archive(source.parent / "archive").close()

    monkeypatch.setattr("keelhaul.storage.backup.copy_log", copy_log_as_the_archive_is_replaced)
    result = keelhaul("backup", "--data", data, "--to", tmp_path / "backup")
    assert result.exit_code == 1 and "was replaced" in result.output
    assert names_in(tmp_path / "backup") == set()


@pytest.mark.parametrize("spoil", [Path.unlink, lambda path: flip_bit(path, 25)])
@pytest.mark.parametrize("name", [*FILES, "worker-0/archive/segments/*.index", "backup"])
def test_a_spoiled_backup_restores_nothing(backup, tmp_path, name, spoil):
    spoil(path := next(backup.glob(name)))
    result = keelhaul("restore", "--from", backup, "--data", tmp_path / "restored")
    assert result.exit_code == 1 and path.name in result.output
    assert names_in(tmp_path / "restored") == set()


def append_batch(worker, *changes, serial=(1, 1), last_index=0):
    durable = DurableState(False, False, serial, {}, {}, [1], [min(last_index, 1)], [last_index])
    with closing(WriteAheadLog(worker / "log")) as log:
        list(log.replay())
        log.append(msgspec.msgpack.encode(Batch(list(changes), durable, [last_index], [0.0], "")))


def forget_the_log(data):
    files.remove(data / "worker-1" / "log")
    append_batch(data / "worker-1", serial=NO_SERIAL)


def skip_ahead(data):
    checkpoint = Transfer(0, 70, 1, 0.0, [], LedgerImage({}, [], 70, -1.0, 0.0))
    append_batch(data / "worker-1", checkpoint, last_index=70)


def begin_a_change(data):
    change = IDENTITY.founding.with_learners([Member("a"), Member("b")])
    append_batch(data / "worker-1", Extend(0, 0, [Entry(1, 0.0, as_record(change))]), last_index=1)


def in_format_2(data):
    for folder in data.glob("worker-*/archive"):
        files.remove(folder)
        # Two commits, since SQLite's log still has the pages of the last.
        written_by("0.4.0", folder, [("store", [RowRange(0, ROWS, end)]) for end in (50, 51)])


def zero_an_index(data):
    with closing(Catalog(folder := data / "worker-1" / "archive")) as catalog:
        ((page,),) = catalog.query("SELECT rootpage FROM sqlite_schema WHERE name = 'by_time'")
    overwrite(folder / "catalog.sqlite", (page - 1) * PAGE, bytes(PAGE))


def spoil_a_segment(data):
    for path in data.glob("worker-1/archive/segments/*"):
        flip_bit(path, 25)


UNFIT = [
    (forget_the_log, "not yet recovered"),
    (skip_ahead, "had yet to copy ended jobs"),
    (begin_a_change, "change of membership"),
]


@pytest.mark.parametrize(("spoil", "cause"), [*UNFIT, (spoil_a_segment, "past repair")])
def test_a_copy_that_could_not_be_restored_is_no_backup(data, tmp_path, spoil, cause):
    spoil(data)
    result = keelhaul("backup", "--data", data, "--to", tmp_path / "backup")
    assert result.exit_code == 1 and cause in result.output
    assert names_in(tmp_path / "backup") == set()


@pytest.mark.heavy
@pytest.mark.parametrize(("spoil", "cause"), [*UNFIT, (zero_an_index, "has lost a write")])
def test_restore_names_such_a_backup_of_an_earlier_release(
    data, tmp_path, monkeypatch, spoil, cause
):
    in_format_2(data)
    spoil(data)
    # That release checks only the frames of these files.
    monkeypatch.setattr(files, "FORMAT_VERSION", 2)
    for folder in data.glob("worker-*"):
        (folder / "learned").unlink()
        manifest = folder / "log" / "manifest"
        files.write_atomically(manifest, manifest.read_bytes()[12:-8])
    replace(IDENTITY, format=2).save(data)
    monkeypatch.undo()
    backup = tmp_path / "backup"
    subprocess.run([*release("0.4.0"), "backup", "--data", data, "--to", backup], check=True)
    result = keelhaul("restore", "--from", backup, "--data", tmp_path / "restored")
    assert result.exit_code == 1 and cause in result.output
    assert names_in(tmp_path / "restored") == set()


def test_a_change_that_begins_during_a_backup_is_noticed(data, tmp_path, monkeypatch):
    def copy_log_as_a_change_begins(source, target):
        copy_log(source, target)
        if source.parent.name == "worker-0":
            begin_a_change(data)

    monkeypatch.setattr("keelhaul.storage.backup.copy_log", copy_log_as_a_change_begins)
    result = keelhaul("backup", "--data", data, "--to", tmp_path / "backup")
    assert result.exit_code == 1 and "change of membership" in result.output


def test_a_log_is_copied_again_if_its_archive_has_moved_on(data, tmp_path, monkeypatch):
    def copy_log_as_a_job_ends(source, target):
        copy_log(source, target)
        with closing(Archive(source.parent / "archive")) as archive:
            if archive.archived()[0].through == 50:
                append_batch(source.parent)
                archive.store([RowRange(0, [job_row(0, 51)], 51, after=50)])

    monkeypatch.setattr("keelhaul.storage.backup.copy_log", copy_log_as_a_job_ends)
    back_up(data, tmp_path / "backup")
    records, rows = read_worker(tmp_path / "backup" / "worker-0")
    assert (len(records), len(rows)) == (2, 51)


def test_neither_command_writes_into_a_folder_with_files(data, backup):
    before = names_in(data), names_in(backup)
    assert "is not empty" in keelhaul("backup", "--data", data, "--to", backup).output
    assert "is not empty" in keelhaul("restore", "--from", backup, "--data", data).output
    assert "is inside" in keelhaul("backup", "--data", data, "--to", data / "copy").output
    assert (names_in(data), names_in(backup)) == before


@pytest.mark.parametrize("name", ["lost+found", ".snapshot", ".zfs"])
def test_an_empty_volume_can_be_restored_to(backup, tmp_path, name):
    (tmp_path / "volume" / name).mkdir(parents=True)
    restore(backup, tmp_path / "volume")
    require_own_or_empty(tmp_path / "volume")


def test_no_node_starts_on_a_backup_unless_one_has_run_there(backup):
    with pytest.raises(CannotStart, match="keelhaul restore"):
        require_own_or_empty(backup)
    (backup / "worker-0" / "archive" / "catalog.sqlite-wal").touch()
    require_own_or_empty(backup)


def test_the_folder_of_a_whole_cluster_is_named_as_the_mistake(data, tmp_path_factory):
    target = tmp_path_factory.mktemp("target")
    assert "one for each node" in keelhaul("backup", "--data", data.parent, "--to", target).output


@pytest.mark.parametrize(("job", "exit_code"), [(ROWS[6], 1), (job_row(0, 52), 0)])
def test_lost_feedback_stops_a_backup_only_while_its_job_is_kept(data, tmp_path, job, exit_code):
    lost = Row(51, verdict_key_hash(job.key_hash, job.job_id), 5.1, LOST)
    with closing(Archive(data / "worker-0" / "archive")) as archive:
        archive.store([RowRange(0, [lost, job_row(0, 52)], 52, after=50)])
    result = keelhaul("backup", "--data", data, "--to", tmp_path / "backup")
    assert result.exit_code == exit_code == (job.job_id in result.output)


def test_a_removed_node_gives_no_backup(data, tmp_path):
    others = IDENTITY.founding.with_learners([Member("b")]).settled_on(frozenset({1}))
    replace(IDENTITY, id=0, membership=others).save(data)
    result = keelhaul("backup", "--data", data, "--to", tmp_path / "backup")
    assert result.exit_code == 1 and "removed" in result.output


@pytest.mark.parametrize("command", ["backup", "restore"])
def test_a_lost_terminal_leaves_no_partial_copy(data, backup, tmp_path, command):
    program = (
        "import signal, keelhaul.cli, keelhaul.storage.backup as backup;"
        "signal.signal(signal.SIGHUP, signal.SIG_DFL);"
        "backup._checksum = lambda _: signal.raise_signal(signal.SIGHUP); keelhaul.cli.main()"
    )
    words = ("--data", data, "--to") if command == "backup" else ("--from", backup, "--data")
    ended = subprocess.run([sys.executable, "-c", program, command, *words, tmp_path / "copy"])
    assert ended.returncode == 1 and names_in(tmp_path / "copy") == set()


@pytest.mark.parametrize("command", ["backup", "restore"])
def test_sigterm_leaves_no_partial_copy(data, backup, tmp_path, monkeypatch, command):
    monkeypatch.setattr(
        "keelhaul.storage.backup._checksum", lambda _: signal.raise_signal(signal.SIGTERM)
    )
    words = ("--data", data, "--to") if command == "backup" else ("--from", backup, "--data")
    assert keelhaul(command, *words, tmp_path / "copy").exit_code == 1
    assert names_in(tmp_path / "copy") == set()


def test_a_full_disk_leaves_no_partial_backup(data, tmp_path):
    with files_limited_to(6000):
        result = keelhaul("backup", "--data", data, "--to", tmp_path / "backup")
    assert "No backup was made" in result.output
    assert names_in(tmp_path / "backup") == set()


def test_text_that_is_deleted_during_a_backup_is_erased_after_it(data):
    folder = data / "worker-0" / "archive"
    with closing(Archive(folder)) as archive:
        with removal_paused(folder / "segments"):
            archive.store([RowRange(0, [deletion_row(51, "0-7")], 51)])
            assert b"<text 0-7>" in text_in(folder)
        archive.tidy()
        assert b"<text 0-7>" not in text_in(folder)


@pytest.mark.parametrize("version", [None, pytest.param("0.4.0", marks=pytest.mark.heavy)])
def test_a_backup_holds_no_text_that_was_due_to_be_erased(data, tmp_path, version):
    folder, runs = data / "worker-0" / "archive", [RowRange(0, [deletion_row(52, "0-7")], 52)]
    if version:
        in_format_2(data)
    with removal_paused(folder / ("rows" if version else "segments")):
        written_by(version, folder, [("store", runs)])
        back_up(data, tmp_path / "backup")
    copy = text_in(tmp_path / "backup" / "worker-0")
    assert b"<text 0-7>" in text_in(folder) and b"<text 0-7>" not in copy and b"<text 0-8>" in copy


# Job n is logged, then archived, then dropped from the log. One in three is later deleted.
BUSY_NODE = """
import itertools, pathlib, sys
from support.archive_rows import deletion_row, job_row
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.storage.archive import Archive, segment
from keelhaul.storage.log import WriteAheadLog
segment.TEXT_BYTES = 1000
folder = pathlib.Path(sys.argv[1])
log, archive = WriteAheadLog(folder / "log"), Archive(folder / "archive")
list(log.replay())
for n in itertools.count(51):
    if n % 5 == 1:
        log.roll()
    log.append(b"%d" % n)
    log.drop_older(log.segment_number)
    archive.store([RowRange(0, [job_row(0, n) if n % 3 else deletion_row(n, f"0-{n - 2}")], n)])
    archive.expire(0, (n - 30) / 10)
    archive.tidy()
    if n == 60:
        print(flush=True)
"""


def test_backups_of_a_busy_node_have_no_gap_between_archive_and_log(data, tmp_path):
    command = [sys.executable, "-c", BUSY_NODE, data / "worker-0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=Path(__file__).parents[1]) as node:
        try:
            node.stdout.readline()
            for number in range(12):
                back_up(data, tmp_path / f"backup-{number}")
            assert node.poll() is None
        finally:
            node.kill()
    for number in range(12):
        restore(tmp_path / f"backup-{number}", tmp_path / f"restored-{number}")
        records, rows = read_worker(tmp_path / f"restored-{number}" / "worker-0")
        logged, last = [int(record) for record in records], rows[-1].index
        assert logged == list(range(logged[0], logged[-1] + 1))
        assert last >= logged[0] - 1
        recent = range(max(51, last - 25), last + 1)
        kept = [n for n in recent if n % 3 != 1 or n + 2 > last]
        assert [row.index for row in rows if row.index in recent] == kept
