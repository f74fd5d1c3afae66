# C124: sound or expired uploads passed for lost ones

**Found by** the independent tester of the bucket (a model).

**How it showed.** After a mending, followers answered 503 once and raised an alert. After a second recovery, an expired job answered 503.

**Cause.** A read that met a stale index forgot it, but was not repeated. And `Removed` can name only the oldest uploads.

**Fix.** Such a read is repeated until the same failure comes twice. An incomplete upload that its former cluster has marked as expired is remade without its lost rows, once the bucket is adopted. Widening `Removed` would have dropped the older, intact uploads too.

**Tests.** `tests/bucket/test_mending_fails_sound_reads.py`, `tests/bucket/test_second_recovery_misses_expiry.py`.
