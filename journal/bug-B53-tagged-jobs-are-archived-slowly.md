# B53: a busy node archives jobs with many distinct tags too slowly (open)

**Found by** an independent tester of the last fixes (a model).

**How it showed.** With four new tags on every job and a busy node, two commits took 29 s at 85,000 jobs and over 40 s
from 120,000, where they had taken 5 to 10 s. Memory grows and deleted text waits meanwhile. This came with the second
fix of L14.

**Cause.** Each tag falls in a page of its own, and each page that passes through the checking VFS takes the GIL several
times.

**Fix.** Only in part. Python's switch interval is shortened to 0.01 ms during a commit. In the test, one run each, a
commit took over 12 s at 0.2 ms, 4.2 s at 0.02 ms and 3.7 s at 0.005 ms. On a real node with crowded cores, two commits then took 17 s up to
180,000 jobs and over 40 s from 220,000, and no job was refused in 295,000. The fix of L14 stays, since it prevents wrong answers.

**What failed.** Sorting the tags and gathering adjacent writes to SQLite's log took a commit of 100 such jobs beside a
busy loop from 1.54 s to 1.07 s, in one run of each. Alone, both took 0.12 s. That was too little to justify the risk.
Buffering tags as keys are buffered, or a VFS in C, should remove the cause.

**Test.** `tests/storage/test_commits_beside_a_busy_loop.py`, which is expected to fail.

**Cost.** Threads switch more often during a commit.
