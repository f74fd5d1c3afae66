# B53: a busy node archived jobs with many distinct tags ever more slowly

**Found by** an independent tester of the last fixes (a model).

**How it showed.** With four new tags on every job and a busy node, two commits took 29 s at 85,000 jobs and over 40 s
from 120,000, where they had taken 5 to 10 s. Memory grew and deleted text waited meanwhile. This came with the second
fix of L14.

**Cause.** Each tag falls in a page of its own. The writer went through a VFS in Python, so each such page took the GIL
several times, and each time waited for the event loop to let go.

**Fix.** Only readers use that VFS now. The writer runs in SQLite alone, as in 0.4.0, and its pages are checked all at
once just before the commit, with the GIL kept throughout:

- SQLite flushes the changed pages to its log, which gives their numbers. The version of each in the main file is
  compared with its hash.
- Freed pages are now zeroed, which puts them among those. My first version missed this: SQLite merged a stale leaf into
  its neighbour and freed it unwritten, and reads then believed its rows. I found that on rereading the change.
- The same check covers the interior pages that lead to them, or did before (`storage/archive/parents.py`). A stale one can send an
  insert into a page that another table has had since.
- Three statements act on what an unchanged page lacks: a deletion's search for its job, the freeing of a file, and an
  early verdict's search for its job. A checked reader repeats those searches.

**Test.** `tests/storage/test_commits_beside_a_busy_loop.py`, which was an expected failure. Four cases in
`tests/storage/test_lost_writes.py` are new, and each was seen to fail with its check taken out: a single deletion, an
expiry, an insert into another table, and a merge.

On a lone node that took all the jobs it could, with four new tags each, the longest time between two commits in each
half minute was 6.7 to 10.1 s up to 227,000 jobs. For 0.4.0 it was 6.0 to 12.6 s up to 222,000. That was one run of each, on
three cores that tests shared. With one new tag each, for three minutes beside a full run of the tests, it was 4.7 to 5.9 s up to
185,000 jobs, and 5.1 to 6.4 s up to 233,000 for 0.4.0. Memory stayed at 124 to 130 MiB in both, and a deleted job's text went
after 2.4 s and 2.0 s. That too was one run of each, and I did not find out why fewer jobs were taken.

**Cost.** An expiry of 16,384 jobs wrote 588 pages, from 491, and 5,015 with four tags each, from 4,747.
The parents take 8 bytes a page. A page that has left the page cache, such as a free one that is used again, is
read with the GIL held. Former parents are forgotten at a start. So a commit can be misled, until a read or the scrub
meets that page, if a write was lost before a start which still found the right version in the page cache.

**What failed.**

- A switch interval of 0.01 ms during commits was about three times faster, and still fell behind from 220,000 jobs.
- Sorting the tags and gathering adjacent writes took a commit of 100 such jobs from 1.54 s to 1.07 s, in one run of each.

**Options.** These were only reasoned.

- Buffering tags as keys are buffered changes the format, and in a large catalog each entry has its own page all the same.
- A VFS in C needs a compiler, and a writer in another process is a large new mechanism.
- Pausing the event loop for a commit keeps the cause, and makes requests pay for it.
