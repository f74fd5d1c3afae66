# L102: a crash on a full disk left a stub as a stray

**Found by** the independent tester of the bucket (a model), by reading.

**How it showed.** In a test, the archive then took the segment's jobs for damaged, though the bucket had them.

**Cause.** To make room for the manifest, the replaced segment's text was removed. The old manifest and the segment's index still gave it the range.

**Fix.** Its index goes first, so a start finds no trace of it and loads the stub.

**Tests.** `tests/bucket/test_stubs.py`.
