# L14: one lost write to a catalog lost jobs

**Found by** the independent tester of stored state (a model).

**How it showed.** With one page put back to its earlier bytes, a node said 404 for 10 of 10 completed jobs, started
second jobs for their keys, and handed the hole to peers.

**Cause.** A page's checksum vouches only for the page, so an earlier version passes, and so do zeros.

**Fix.** Each page is hashed from SQLite's log as it is committed (`storage/archive/page_hashes.py`). The total goes in
`progress`, in a write that was made anyway.

- A start, a backup and a restore read every page and compare.
- A running node rereads two chunks of 1 MiB a second from the disk: one that was written lately, and the next in turn.
- Every page that a read takes from the file is compared with its hash first, in a VFS
  (`storage/archive/checked_vfs.py`). This came second: see below. Commits went through it too, until B53.
- After a mismatch no read is answered. A folder of an earlier format gets `PRAGMA integrity_check` once.

**Test.** `tests/storage/test_lost_writes.py`, which puts back each changed page in turn, and the two tests of a lost
write in `tests/contract/disk/test_damaged_jobs.py`.

**Cost.** On three cores that others shared, with a million jobs (a catalog of 193 to 215 MB, in the page cache),
alternating three times. The hashes take 4 bytes a page.

| | 0.4.0 | now |
| --- | --- | --- |
| opening | 0.13, 0.14, 0.18 s | 0.25, 0.26, 0.22 s |
| a commit of 2,000 jobs | 48, 50, 54 ms | 54, 59, 57 ms |
| the first opening of format 2 | | 1.8 s |

**The second fix.** At first only the scrub and a commit's last 0.1 s checked pages, so a running node believed a stale
one for up to an hour for each 3.5 GiB. A VFS in Python had been ruled out unmeasured, since it takes the GIL for each
page. With the workers' switch interval of 0.2 ms that is bearable.

- apsw holds the GIL in a VFS's inherited methods: a sync of 221 ms let another thread run once. So reads, writes, syncs
  and sleeps are replaced by calls of `os`, and checkpoints go through a second connection with no such layer.
- The writer goes through it too. Checking only readers would have let a deletion miss its job through a stale index.
- A reader may rightly see an earlier version until a checkpoint is whole, so those hashes are kept until then.

`test_a_read_that_comes_before_the_scrub_denies_no_job` was an expected failure before it. With 500,000 jobs, three
alternating runs on one archive, alone and beside a loop that never rests:

| ms | before, alone | after | before, beside the loop | after |
| --- | --- | --- | --- | --- |
| a commit of 2,000 jobs | 45, 44, 41 | 50, 48, 49 | 161, 145, 150 | 291, 204, 260 |
| one look-up | 0.29, 0.33, 0.38 | 0.59, 0.43, 0.33 | 4.9, 3.2, 3.5 | 5.5, 4.8, 4.7 |
| a list that passes over 32,768 jobs | 18, 17, 22 | 26, 31, 27 | 25, 24, 27 | 471, 694, 818 |

**Options.** These were only reasoned.

- Counts and hashes of ranges of rows cover one table, and a stale index page gives 404 as well.
- Sums for each chunk need the old version of every page at each commit. `sqlite_dbpage` could give those in one call,
  but apsw's build lacks it.
- A VFS in C would not need the GIL, but the package would then need a compiler.

**A catalog that opens with a damaged page** was at first not checked at all. Its other pages are now held to what they
were at that start.

**What failed.** With the VFS, no node started if its folder's path held a symbolic link: SQLite reports that with a
kind of success, which apsw raises. An independent tester of the last fixes (a model) found it. The VFS now resolves
paths itself.

**A limit.** If a write was lost before such a start, nothing shows it: the damaged page's true hash is unknown, and so
explains any total. It takes both faults at once, and in a cluster that catalog is replaced within seconds.
