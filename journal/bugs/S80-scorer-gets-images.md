# S80: the scoring service was sent whole images

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** Its request held the photo.

**Cause.** The job's messages were encoded as they are.

**Fix.** Image parts are left out.

**Test.** `tests/contract/backends/test_scorer_gets_images.py`.

**Cost.** None.
