# C7: a backlog filled the disk for good

**Found by** the first independent review of operations (a model).

**How it showed.** Accepted jobs never finished, DELETE gave 504, a lower retention freed nothing, and a restart exited
1.

**Cause.** The reserve took no account of unfinished jobs, which are written again to a checkpoint and to the archive,
nor of their outputs.

**Fix.** The reserve grows by twice the unfinished jobs, and a log is compacted as they end. The leader charges each
output against what is left, and has steps wait before the last 2% or 128 MiB goes. A start waits for room.

**Test.** `tests/disk/test_small_disk.py`, on a small tmpfs.

**Cost.** A disk counts as nearly full sooner. At the very end, outputs are discarded and their steps run again.

**What failed.** Pausing steps whenever a tick found too little room failed 3 of 3 runs on 40 MiB: each resumption let a
burst through. Charging each output passed 3 of 3.

**A disk that another program has filled** still gave 504 for DELETE, since a deletion is a write. Each partition now
holds up to 4 MiB in a file with no name (`disk/ballast.py`), and gives up 64 KiB whenever a write lacks room. The archive
may take only half. No checkpoint begins unless it fits.
`test_a_job_can_be_deleted_from_a_disk_that_another_program_has_filled` was an expected failure before.

**What remains.** A program that goes on taking every freed byte outlasts that room. Deletions then wait again.
