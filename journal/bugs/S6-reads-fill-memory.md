# S6: reads took unbounded memory

**Found by** the first independent review of behaviour under stress (a model).

**How it showed.** 1,500 readers of one ended job took 7 GB, and one erasure of a tag 1.3 GB.

**Cause.** Each loaded its own copy before any limit applied.

**Fix.** A reader that finds no room lets go of the row, waits its turn and loads it again. Changes never
unpack the job, and hold no text while they wait. The archive loads a bounded batch, and the next only after
its readers have run.

**Test.** `test_readers_of_a_large_job_take_bounded_memory` in `tests/contract/operations/test_crowds_of_readers.py`,
with `test_erasing_a_tag_takes_bounded_memory`.

**Cost.** A row is read twice in a crowd. A read that has no turn in 4.5 s gets 503.

**Tried.** My first test of the tag passed while the finder's grew by 660 MiB. Just after a start the archive
has no filter, so each erasure held its row while its verdict was looked up. The test now gives each job
feedback.
