# B137: a cut-off runner ends chats after 10.7 s, not 9

**Found by** an independent tester of the record of requests (a model).

**How it showed.** In 3 of 3 cuts. A node takes 8.7 s.

**Cause.** A chat rides out refusals for 5 s from the first. That takes a runner 4.6 s to get, and its last try takes another second.

**Fix.** None yet. A limit around the tries would also end one that had got through and was waiting for the job.

**Tests.** `tests/gateway/test_cut_off_runner_ends_chats_late.py`, as an expected failure.
