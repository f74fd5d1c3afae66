"""Disk format 2 did not say where a verdict on a job of format 1 counts, so its job is asked."""

from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from keelhaul.jobs.facts import with_facts
from keelhaul.jobs.records import Facts, Verdict
from keelhaul.jobs.row import Row
from keelhaul.storage.archive.catalog import SHARED_KEY_BYTES, as_json
from keelhaul.storage.archive.database import Database
from keelhaul.storage.archive.index_buffer import IndexBuffer
from keelhaul.storage.archive.row_files import read_rows
from keelhaul.storage.errors import Damaged

# The last job before id ?4 that is among the rows ?3, or is indexed by a key hash in [?1, ?2].
_JOB = """
SELECT file, start, length, checksum, id FROM rows WHERE id < ?4 AND failed IS NOT NULL AND id IN (
    SELECT id FROM slots WHERE slot BETWEEN ?1 AND ?2 UNION ALL SELECT value FROM json_each(?3)
) ORDER BY id DESC LIMIT 1
"""


def job_search(key_hash: bytes, row_id: int, unindexed: list[int]) -> tuple[Any, ...]:
    """A statement, and its values, for the address of the job of the verdict at `row_id`."""
    start = key_hash[:SHARED_KEY_BYTES]
    return _JOB, start, start.ljust(16, b"\xff"), as_json(unindexed), row_id


def is_unplaced(row: Row) -> bool:
    """True of a verdict on a background job too."""
    return isinstance(row.facts, Verdict) and row.facts.ended_s is None


def placed(
    database: Database, folder: Path, recent: IndexBuffer, rows: Mapping[int, Row]
) -> dict[int, Row]:
    """Those of these rows that are such verdicts, completed. Call it within a transaction."""
    verdicts = {row_id: row for row_id, row in rows.items() if is_unplaced(row)}
    arriving = defaultdict(list)
    for row_id, row in rows.items() if verdicts else ():
        arriving[row.key_hash[:SHARED_KEY_BYTES]].append(row_id)
    completed = {}
    for row_id, row in verdicts.items():
        start = row.key_hash[:SHARED_KEY_BYTES]
        search = job_search(row.key_hash, row_id, [*arriving[start], *recent.row_ids(start)])
        if not (found := database.execute(*search)):
            database.check(*search)
        # A job that has expired may have lost its file.
        with suppress(Damaged):
            for job in map(with_facts, read_rows(folder, found)):
                if isinstance(facts := job.facts, Facts) and facts.is_reported:
                    assert isinstance(row.facts, Verdict)
                    verdict = Verdict(row.facts.correct, job.ended_s, facts.workflow, facts.trial)
                    completed[row_id] = replace(row, facts=verdict)
    return completed
