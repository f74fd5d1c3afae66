"""A page of the catalog that is valid but out of date never changes an answer."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import pytest
from support.archive_rows import all_rows, all_summaries, deletion_row, job_row
from support.disk_faults import PAGE, flip_bit, overwrite

from keelhaul.jobs.coverage import RowRange
from keelhaul.storage.archive import Archive, database, index_buffer, page_hashes, writer
from keelhaul.storage.archive.copying import copy_archive
from keelhaul.storage.archive.remains import open_remains
from keelhaul.storage.errors import Damaged, StalePage

ROWS = [job_row(0, index + 1) for index in range(400)]
CATALOG = "catalog.sqlite"


@pytest.fixture
def stale_pages(tmp_path, monkeypatch):
    """By offset: what was there before the last rows, for each page that no later commit wrote."""
    monkeypatch.setattr(index_buffer, "_ROWS_A_TURN", 1)
    monkeypatch.setattr(writer, "CYCLE_ROWS", 256)
    catalog = tmp_path / "archive" / CATALOG
    with closing(Archive(catalog.parent)) as archive:
        archive.store([RowRange(0, ROWS[:200], 200)])
        before = catalog.read_bytes()
        archive.store([RowRange(0, ROWS[200:], 400, after=200)])
        after = catalog.read_bytes()
        archive.store([RowRange(0, [], 401, after=400)])
    pages = {
        at: before[at : at + PAGE].ljust(PAGE, b"\0")
        for at in range(0, len(after), PAGE)
        if before[at : at + PAGE] != after[at : at + PAGE] == catalog.read_bytes()[at : at + PAGE]
    }
    assert len(pages) > 10
    return pages


def copies(tmp_path, stale_pages):
    for at, content in stale_pages.items():
        folder = shutil.copytree(tmp_path / "archive", tmp_path / f"copy-{at}")
        yield folder, lambda f=folder, at=at, content=content: overwrite(f / CATALOG, at, content)


def test_a_start_finds_any_such_page(tmp_path, stale_pages):
    for folder, lose_the_write in copies(tmp_path, stale_pages):
        lose_the_write()
        with pytest.raises(StalePage):
            Archive(folder)


def test_a_backup_finds_any_such_page(tmp_path, stale_pages):
    for folder, lose_the_write in copies(tmp_path, stale_pages):
        lose_the_write()
        with pytest.raises(Damaged):
            copy_archive(folder, folder.with_suffix(".backup"))


def test_a_scrub_finds_any_such_page_and_stops_all_reads(tmp_path, stale_pages):
    for folder, lose_the_write in copies(tmp_path, stale_pages):
        with closing(Archive(folder)) as archive:
            archive.scrub()
            lose_the_write()
            for call in archive.scrub, lambda: archive.find(ROWS[0].key_hash):
                with pytest.raises(StalePage):
                    call()


def test_writing_over_such_a_page_does_not_hide_it(tmp_path, stale_pages):
    more = [job_row(0, index) for index in range(402, 700)]
    for folder, lose_the_write in copies(tmp_path, stale_pages):
        with closing(Archive(folder)) as archive:
            lose_the_write()
            with suppress(Damaged):
                archive.store([RowRange(0, more, 700, after=401)])
        with pytest.raises(StalePage):
            Archive(folder)


def test_a_commit_that_was_never_reported_is_no_lost_write(tmp_path, stale_pages, monkeypatch):
    with closing(Archive(tmp_path / "archive")) as archive, monkeypatch.context() as patch:
        patch.setattr(database.Database, "settle", lambda _: None)
        for index in 402, 403:
            archive.store([RowRange(0, [job_row(0, index)], index, after=index - 1)])
    assert copy_archive(tmp_path / "archive", tmp_path / "backup") == 402
    with closing(Archive(tmp_path / "archive")) as archive:
        archive.scrub()
        assert len(all_rows(archive, 0)) == 402
    Archive(tmp_path / "archive").close()


def test_a_catalog_of_many_chunks_is_scrubbed_whole(tmp_path, stale_pages, monkeypatch):
    monkeypatch.setattr(page_hashes, "_CHUNK_PAGES", 4)
    monkeypatch.setattr("keelhaul.storage.archive.archive.SCRUBBED_BYTES", 4 * PAGE)
    with closing(Archive(tmp_path / "archive")) as archive, pytest.raises(StalePage):
        overwrite(tmp_path / "archive" / CATALOG, *max(stale_pages.items()))
        for _ in range(archive.scrubs_in_all):
            archive.scrub()


def test_a_page_that_fails_its_checksum_costs_only_the_rows_in_it(tmp_path, stale_pages):
    catalog = tmp_path / "archive" / CATALOG
    content = catalog.read_bytes()
    at = content.index(b"job_0-150tenant")
    page = content[at - at % PAGE :][:PAGE]
    flip_bit(catalog, at)
    with open_remains(catalog.parent, checked=True) as remains:
        runs = list(remains.all_that_is_left(0, 0, 401))
    assert [run.after for run in runs] == [0, *(run.through for run in runs[:-1])]
    missing = set(ROWS) - {row for run in runs for row in run.rows}
    assert ROWS[149] in missing
    assert len([row for row in missing if f"{row.job_id}tenant".encode() not in page]) <= 3


def test_a_read_that_comes_before_the_scrub_denies_no_job(tmp_path, stale_pages):
    for folder, lose_the_write in copies(tmp_path, stale_pages):
        with closing(Archive(folder)) as archive, suppress(Damaged):
            archive.store([RowRange(0, [], 402, after=401)])
            lose_the_write()
            assert [archive.find(row.key_hash) for row in ROWS] == ROWS


@pytest.mark.parametrize(
    "read",
    [
        lambda archive: all_rows(archive, 0),
        lambda archive: all_summaries(archive, None, None, None, 1000, {}),
        lambda archive: all_summaries(archive, "tenant-1", False, None, 1000, {}),
        lambda archive: archive.newest_indexes([row.key_hash for row in ROWS]),
    ],
)
def test_no_kind_of_read_believes_such_a_page(tmp_path, stale_pages, read):
    with closing(Archive(tmp_path / "archive")) as archive:
        right = read(archive)
    refused = 0
    for folder, lose_the_write in copies(tmp_path, stale_pages):
        with closing(Archive(folder)) as archive:
            archive.store([RowRange(0, [], 402, after=401)])
            lose_the_write()
            try:
                assert read(archive) == right
            except Damaged:
                refused += 1
                with pytest.raises(StalePage):
                    archive.find(ROWS[0].key_hash)
    assert refused


@pytest.mark.parametrize("count", [1, 200])
def test_a_deletion_that_is_stored_over_such_a_page_leaves_no_text(tmp_path, stale_pages, count):
    deletions = [deletion_row(402 + n, f"0-{201 + n}") for n in range(count)]
    for folder, lose_the_write in copies(tmp_path, stale_pages):
        with closing(Archive(folder)) as archive:
            lose_the_write()
            with suppress(Damaged):
                archive.store([RowRange(0, deletions, 601, after=401)])
            if archive.archived()[0].through == 601:
                assert next(folder.glob("rows/*")).read_bytes().count(b"<text") == 400 - count


def test_a_damaged_page_elsewhere_does_not_stop_the_checking(tmp_path, stale_pages):
    with closing(Archive(tmp_path / "archive")) as archive:
        sql = "SELECT rootpage FROM sqlite_schema WHERE name = 'tags'"
        ((page,),) = archive._database.query(sql)
    flip_bit(tmp_path / "archive" / CATALOG, page * PAGE - 20)
    for folder, lose_the_write in copies(tmp_path, dict(list(stale_pages.items())[::3])):
        with closing(Archive(folder)) as archive:
            archive.store([RowRange(0, [], 402, after=401)])
            assert archive.is_damaged and all_rows(archive, 0) == ROWS
            lose_the_write()
            with suppress(Damaged):
                archive.store([RowRange(0, [], 403, after=402)])
                assert [archive.find(row.key_hash) for row in ROWS] == ROWS


def test_a_page_that_sqlite_has_zeroed_is_not_taken_for_stale(tmp_path):
    with closing(Archive(tmp_path)) as archive:
        for statement in "CREATE TABLE t (x); INSERT INTO t VALUES (1)", "DROP TABLE t":
            with archive._database.transaction():
                # The page must come from the file, so that it ends in a checksum.
                archive._database._writer.release_memory()
                archive._database.execute(statement)
            archive._database.settle()
        assert (tmp_path / CATALOG).read_bytes()[-PAGE:] == bytes(PAGE)
        archive.scrub()
        archive.store([RowRange(0, ROWS[:1], 1)])
    with closing(Archive(tmp_path)) as archive:
        archive.store([RowRange(0, ROWS[1:], 400, after=1)])
        assert all_rows(archive, 0) == ROWS


def test_a_flipped_bit_in_a_pages_checksum_is_found_by_a_scrub_and_a_start(tmp_path, stale_pages):
    with closing(Archive(folder := tmp_path / "archive")) as archive:
        sql = "SELECT rootpage FROM sqlite_schema WHERE name = 'slots'"
        flip_bit(folder / CATALOG, archive._database.query(sql)[0][0] * PAGE - 1)
        with pytest.raises(Damaged, match="is damaged"):
            archive.scrub()
    with closing(Archive(folder)) as archive:
        assert archive.is_damaged


def test_pages_are_checked_in_a_folder_that_is_reached_through_a_link(tmp_path, stale_pages):
    (link := tmp_path / "a link é?").symlink_to(tmp_path)
    with closing(Archive(link / "archive")) as archive:
        archive.store([RowRange(0, [], 402, after=401)])
        assert all_rows(archive, 0) == ROWS
        for place in stale_pages.items():
            overwrite(link / "archive" / CATALOG, *place)
        with pytest.raises(Damaged):
            archive.store([RowRange(0, [], 403, after=402)])
            all_rows(archive, 0)


def test_a_page_is_not_taken_for_stale_while_a_backup_holds_up_its_later_versions(tmp_path):
    with closing(Archive(tmp_path)) as archive, ExitStack() as backups:
        for row in ROWS[:40]:
            if row.index % 4 == 0:
                backups.close()
                reader, _ = backups.enter_context(database.read_only(tmp_path, checked=False))
                reader.execute("BEGIN; SELECT count(*) FROM rows").fetchall()
            archive.store([RowRange(0, [row], row.index, after=row.index - 1)])
            assert all_rows(archive, 0) == ROWS[: row.index]


def test_reads_beside_commits_raise_no_false_alarm(tmp_path):
    def read_until_done():
        while not stored.done():
            rows = all_rows(archive, 0)
            assert rows == ROWS[: len(rows)]

    def store():
        for row in ROWS[:150]:
            archive.store([RowRange(0, [row], row.index, after=row.index - 1)])

    with closing(Archive(tmp_path)) as archive, ThreadPoolExecutor(3) as threads:
        stored = threads.submit(store)
        for each in stored, threads.submit(read_until_done), threads.submit(read_until_done):
            each.result()


def test_a_commit_is_refused_if_such_a_page_leads_it_into_another_table(tmp_path):
    numbers = "WITH RECURSIVE n (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM n LIMIT 60)"
    schema = f"""
    CREATE TABLE a (n INTEGER PRIMARY KEY, value); CREATE TABLE b (n INTEGER PRIMARY KEY, value);
    {numbers} INSERT INTO a SELECT n, zeroblob(900) FROM n
    """
    with closing(database.Database(tmp_path, schema)) as catalog:
        root = (tmp_path / CATALOG).read_bytes()[PAGE : 2 * PAGE]
        # The pages that the first table frees go to the second.
        with catalog.transaction():
            catalog.execute("DELETE FROM a WHERE n BETWEEN 10 AND 50")
            catalog.execute(f"{numbers} INSERT INTO b SELECT -n, zeroblob(900) FROM n")
        catalog.settle()
        catalog._writer.release_memory()
        overwrite(tmp_path / CATALOG, PAGE, root)
        with pytest.raises(StalePage), catalog.transaction():
            catalog.execute("INSERT INTO a VALUES (30, 'new')")


def test_an_expiry_over_such_a_page_frees_no_file_of_kept_jobs(tmp_path, monkeypatch):
    monkeypatch.setattr(writer, "FILE_BYTES", 1)
    catalog = tmp_path / CATALOG
    with closing(Archive(tmp_path)) as archive:
        # While there is a gap, an expiry takes no row out of the catalog.
        archive.store([RowRange(0, ROWS[:2], 2), RowRange(1, [], 9, after=8)])
        before = catalog.read_bytes()
        for row in ROWS[2:4]:
            archive.store([RowRange(0, [row], row.index, after=row.index - 1)])
        sql = "SELECT rootpage - 1 FROM sqlite_schema WHERE name = 'rows'"
        at = archive._database.query(sql)[0][0] * PAGE
        archive.expire(0, ROWS[1].ended_s)
        archive._database._writer.release_memory()
        overwrite(catalog, at, before[at : at + PAGE])
        with suppress(Damaged):
            archive.purge()
    kept = b"".join(path.read_bytes() for path in tmp_path.glob("rows/*"))
    assert all(row.records in kept for row in ROWS[2:4])


def test_a_commit_is_refused_if_it_merges_such_a_page_into_another(tmp_path):
    numbers = "WITH RECURSIVE n (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM n LIMIT 24)"
    schema = f"""
    CREATE TABLE a (n INTEGER PRIMARY KEY, value, padding);
    {numbers} INSERT INTO a SELECT n, 'old', zeroblob(900) FROM n;
    DELETE FROM a WHERE n % 4 = 0;
    CREATE TABLE begins_the_free_list (n); DROP TABLE begins_the_free_list
    """
    for page in range(2, 8):
        (folder := tmp_path / str(page)).mkdir()
        with closing(database.Database(folder, schema)) as catalog:
            before = (folder / CATALOG).read_bytes()[page * PAGE :][:PAGE]
            with catalog.transaction():
                catalog.execute("UPDATE a SET value = 'new'")
            catalog.settle()
            catalog._writer.release_memory()
            overwrite(folder / CATALOG, page * PAGE, before)
            with suppress(Damaged):
                with catalog.transaction():
                    catalog.execute("DELETE FROM a WHERE n <= 2")
                catalog.settle()
                assert catalog.query("SELECT DISTINCT value FROM a") == [("new",)]
