# W132: an unknown `finish_reason` counted as `stop`

**Found by** the independent tester of admitted faults (a model).

**How it showed.** Half a sentence that ended with `OTHER` or `terminated` was committed.

**Cause.** Only the words for a cut were listed.

**Fix.** Only known words show a whole answer. See [the decision](../replies-in-doubt.md).

**Test.** `tests/contract/backends/test_unknown_ending.py` and `tests/backends/test_replies_in_doubt.py`.

**Cost.** A server with a word of its own needs `vouched_for`.
