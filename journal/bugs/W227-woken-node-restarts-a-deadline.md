# W227: a node that slept through a `repartition` gave a begun session a new deadline

**Found by** the independent tester who checked clients' records against the promises (a model). 0.6.0 has it too.

**How it showed.** A follower was paused as a growth began, and woke with calls in its socket. In three runs, 11, 2 and 4 of 24 sessions got a new deadline of 900 s, where 96 s were left.

**Cause.** The node asked the session's former home, which began it afresh. The submit then learned of the new partitions, and went on with that deadline.

**Fix.** Each try of a submit checks that the generation is still the one whose home was asked, and otherwise the call gets 503. Leaders already refuse a job of an old generation.

**Limit.** A call with a try in doubt is not refused, since 503 says that nothing was done. By reading, it could keep the wrong deadline. We did not reproduce that. [C177](C177-growth-refuses-sessions-calls.md) has since closed it at the home, and replaced the 503 with a repeat.

**Test.** `tests/gateway/test_session_at_a_woken_node.py`.
