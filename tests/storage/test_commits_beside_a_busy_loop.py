"""The archive stores jobs every 4 s, so a commit of that many seconds' jobs must take less."""

import asyncio
import random
import sys
import time
from contextlib import closing

import pytest
import uvloop
from msgspec.structs import replace
from support.archive_rows import job_row

from keelhaul.jobs.coverage import RowRange
from keelhaul.storage.archive import Archive


def tagged(after, through):
    rows = [job_row(0, index + 1) for index in range(after, through)]
    rows = [replace(row, tags=tuple(f"{row.index}-{n}" for n in range(4))) for row in rows]
    return [RowRange(0, rows, through, after)]


async def seconds_beside_a_busy_loop(call, most_s):
    began, done = time.monotonic(), asyncio.get_running_loop().run_in_executor(None, call)
    while not done.done() and time.monotonic() - began < most_s:
        until = time.monotonic() + random.expovariate(5000)
        while time.monotonic() < until:
            pass
        await asyncio.sleep(0)
    await done
    return time.monotonic() - began


@pytest.mark.heavy
def test_jobs_with_tags_of_their_own_are_stored_as_fast_as_they_end(tmp_path):
    interval_s = sys.getswitchinterval()
    with closing(Archive(tmp_path)) as archive:
        archive.store(tagged(0, 40_000))
        runs = tagged(40_000, 42_000)
        sys.setswitchinterval(0.0002)
        try:
            assert uvloop.run(seconds_beside_a_busy_loop(lambda: archive.store(runs), 5)) < 4
        finally:
            sys.setswitchinterval(interval_s)
