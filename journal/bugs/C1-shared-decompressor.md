# C1: partitions shared one decompressor

**Found by** the first independent review of storage (a model).

**How it showed.** A worker with several partitions died of SIGSEGV in 7 of 9 upgrades.

**Cause.** Logs are replayed on threads, and a Zstandard context works without the GIL.

**Fix.** Each call takes an idle context or makes one (`jobs/compression.py`).

**Test.** `test_many_threads_can_pack_and_unpack_at_once` in `tests/jobs/test_packing.py`, and
`test_one_worker_upgrades_four_partitions` in `tests/storage/test_upgraded_jobs.py`.

**Cost.** One more set of contexts for each thread that is busy at once.

**What failed.** The first fix used `threading.local`, and broke the rule that the cores import no threads.

**Beside it.** Those threads could also load SQLite's checksum extension at the same time, so that now takes a lock. A
hang at such starts was seen with apsw 3.53; whether this was its cause was not established.
