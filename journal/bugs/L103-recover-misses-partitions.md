# L103: `recover` left out partitions that only the log knew of

**Found by** the independent tester of backups, recoveries and upgrades (a model), by reading.

**How it showed.** It was not seen on real nodes. It takes a last disk that could not save its identity after a `repartition`.

**Cause.** The number of partitions came from the identities alone.

**Fix.** The first partition's logs count too, and the number is kept in the note for a repeat.

**Test.** `tests/recover/test_made_folders.py`.
