# L14: one lost write to a catalog lost jobs

**Found by** the independent tester of stored state (a model).

**How it showed.** With one page put back to its earlier bytes, a node said 404 for 10 of 10 completed jobs, started
second jobs for their keys, and handed the hole to peers.

**Cause.** A page's checksum vouches only for the page, so an earlier version passes, and so do zeros.

**Fix.** Each page is hashed from SQLite's log as it is committed (`storage/archive/page_hashes.py`). The total goes in
`progress`, in a write that was made anyway.

- A start, a backup and a restore read every page and compare.
- A running node rereads two chunks of 1 MiB a second from the disk: one that was written lately, and the next in turn.
- A commit checks the pages that it replaces, for up to 0.1 s, so that a stale page is not hidden by being rewritten.
- After a mismatch no read is answered. A folder of an earlier format gets `PRAGMA integrity_check` once.

**Test.** `tests/storage/test_lost_writes.py`, which puts back each changed page in turn, and the two tests of a lost
write in `tests/disk/test_damaged_jobs.py`.

**Cost.** On three cores that others shared, with a million jobs (a catalog of 193 to 215 MB, in the page cache),
alternating three times. The hashes take 4 bytes a page.

| | 0.4.0 | now |
| --- | --- | --- |
| opening | 0.13, 0.14, 0.18 s | 0.25, 0.26, 0.22 s |
| a commit of 2,000 jobs | 48, 50, 54 ms | 54, 59, 57 ms |
| the first opening of format 2 | | 1.8 s |

**Options.** These were only reasoned, but for the last.

- Counts and hashes of ranges of rows cover one table, and a stale index page gives 404 as well.
- A VFS in Python could check every read, but takes the GIL for each page.
- Sums for each chunk need the old version of every page at each commit. `sqlite_dbpage` could give those in one call,
  but apsw's build lacks it.

**What remains.** A page that goes back under a running node is believed until it is checked: within a second or two for
a small catalog, and an hour for each 3.5 GiB. If a busy node rewrites it first, past the 0.1 s, it is never found. A
catalog that also has a page with a wrong checksum cannot be checked, though in a cluster it is then replaced.
