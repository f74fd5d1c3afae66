# L63: a node answered 404 while it gave up a segment

**Found by** the independent tester of stored state (a model).

**How it showed.** 40 to 48 reads of a kept job got 404, during two slow syncs.

**Cause.** The segment left the view two syncs before the partition stopped.

**Fix.** As for [the failed save](L63-failed-abandon-denies-jobs.md). Reopening in a `finally` would have mended only that one.

**Test.** `tests/contract/disk/test_denied_while_abandoning.py`.
