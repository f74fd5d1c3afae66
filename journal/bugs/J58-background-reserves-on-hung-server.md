# J58: background steps held predicted tokens on a hung server for over 7 s

**Found by** an independent tester (a model), on real nodes with mock servers.

**How it showed.** A background step was sent to a server that was already `down`, and `/v1/status` showed its tokens past the promised 5 s.

**Cause.** Background jobs had a second router, with its own view of each server. It took the first router's `up`, which could be 4 s old, for a probe that was answered just now.

**Fix.** There is one router and one record of each server. Background steps wait in queues of their own, and count in no load or price. [background-jobs.md](../background-jobs.md#one-router) has the design.

**Test.** `test_nothing_is_reserved_on_a_server_that_hung_5_s_ago` in `tests/routing/test_background_requests.py`. It fails on `bb4a049`.

**Cost.** Background jobs now teach the predictions of length and quality, as normal jobs do, and their failures count toward a server's health.
