# C77: the feed stalled on jobs with long histories

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** Following the feed over 600 jobs of 10,000 messages moved the lead, and held another tenant for 11
s. With longer answers, every page of 1,000 got 503.

**Cause.** The feed paced and bounded itself by the bytes that it showed, but it unpacks each job's whole request.

**Fix.** The larger of the two counts. The loop turns after 256 KiB, and a partition's part of a page ends after 32
MiB. The other tenant's slowest job then took 0.4 s.

**Test.** `tests/contract/api/test_feed_of_large_requests.py` failed before the fix.

**Cost.** Pages of jobs with large requests are shorter.
