"""Whatever SQLite does with its pages, a sound catalog raises no alarm."""

import shutil
from contextlib import ExitStack, closing, suppress
from random import Random

import pytest
from support.disk_faults import files_limited_to

from keelhaul.storage import files
from keelhaul.storage.archive import database
from keelhaul.storage.archive.database import Database

TABLE = "CREATE TABLE IF NOT EXISTS t{} (key BLOB PRIMARY KEY, value BLOB)"


def change(catalog, random):
    catalog.execute(TABLE.format(table := random.randrange(3)))
    match random.choice(["insert", "insert", "delete", "empty", "drop", "nothing"]):
        case "insert":
            for _ in range(random.choice([1, 10, 100])):
                value = random.choice([bytes, random.randbytes])(random.choice([0, 100, 9000]))
                catalog.execute(f"INSERT INTO t{table} VALUES (?, ?)", random.randbytes(16), value)
        case "delete":
            catalog.execute(f"DELETE FROM t{table} WHERE key > ?", random.randbytes(1))
        case "empty":
            catalog.execute(f"DELETE FROM t{table}")
        case "drop":
            catalog.execute(f"DROP TABLE t{table}")


def require_sound(catalog):
    assert not catalog.is_damaged
    assert catalog.query("PRAGMA integrity_check") == [("ok",)]
    for _ in range(catalog.sizes()[0] // (1 << 20) + 2):
        catalog.scrub()


def commit(catalog, random):
    """It may be rolled back, run out of room, or be left in SQLite's log."""
    limit = random.randrange(5000, 300_000) if random.random() < 0.15 else 1 << 40
    # A small cache makes SQLite write pages before the commit, and read them again.
    catalog.execute(f"PRAGMA cache_size = {random.choice([2, 500])}")
    with suppress(OSError), files_limited_to(limit):
        with catalog.transaction():
            for _ in range(random.randint(1, 3)):
                change(catalog, random)
            if random.random() < 0.1:
                raise InterruptedError
        if random.random() < 0.8:
            catalog.settle()


@pytest.mark.parametrize("seed", range(3))
def test_no_page_is_taken_for_stale_or_damaged(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(database, "_WAIT_FOR_READERS_MS", 1)
    random, folder, copy = Random(seed), tmp_path / "node", tmp_path / "copy"
    folder.mkdir()
    for _ in range(6):
        with closing(Database(folder, TABLE.format(0))) as catalog, ExitStack() as backups:
            for _ in range(15):
                commit(catalog, random)
                require_sound(catalog)
                files.remove(copy)
                match random.choice(["crash", "backup", "hold", "let go", "let go", "nothing"]):
                    case "crash":
                        shutil.copytree(folder, copy, ignore=shutil.ignore_patterns("*-shm"))
                    case "backup":
                        copy.mkdir()
                        assert database.copy_database(folder, copy, None)
                    case "hold":
                        reader, _ = backups.enter_context(database.read_only(folder, checked=False))
                        reader.execute("BEGIN; SELECT * FROM sqlite_schema").fetchall()
                    case "let go":
                        backups.close()
                if copy.exists():
                    with closing(Database(copy, "")) as copied:
                        require_sound(copied)
