# C120: a batch in the bucket could be neither listed nor erased

**Found by** the independent tester of the bucket (a model).

**How it showed.** With about 300 uploads, each list of the batch's tag got 503.

**Cause.** Stubs were ordered by their newest job of any tag, so all had to be asked. With a full page that went one at a time, and after 1 s all that had been found was dropped.

**Fix.** Waves stay wide, and each stub remembers its newest job for the last 64 filters. So each call gets further, and a repeat asks only the stubs that matter. A cursor that carried this would have needed a new message.

**Tests.** `tests/contract/bucket/test_batch_cannot_be_listed.py`, `tests/bucket/test_stubs.py`.
