# B137: a cut-off runner ends chats after 10.7 s, not 9

**Found by** an independent tester of the record of requests (a model).

**How it showed.** In 3 of 3 cuts. A node takes 8.7 s.

**Cause.** A chat rides out refusals for 5 s from the first. That takes a runner 4.6 s to get, and its last try takes another second.

**Fix.** A limit around the tries would also end one that had got through and was waiting for the job. So `Caller` notes when a lost link was last heard.
If it has no node 8.7 s after that, its refusal is final, like a cut-off node's. A link's clock leaves out this process's own pauses.

**Tests.** `tests/gateway/test_cut_off_runner_ends_chats_late.py`, and `test_reads_are_hopeless_once_no_node_has_been_heard_for_9_s`.
The first failed once with the fix, on one core at a load average of 77. That output was not kept. It passed the next seven runs.
