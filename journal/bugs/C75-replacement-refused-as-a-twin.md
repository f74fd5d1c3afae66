# C75: a replacement was refused for as long as the old machine ran

**Found by** the independent tester of the operator's tools (a model), once in a storm.

**How it showed.** In a restored cluster with several partitions, a frozen machine was replaced and thawed at once. The new one was still told after 60 s
that another process ran as its node.

**Cause.** The peers kept the old machine's call open until their own call to the new one had succeeded. But an empty later partition takes a caller of an
unknown epoch only once it has reached that peer itself, and was refused as a twin. Each waited for the other.

**Fix.** A node with no link of its own to a member hangs up on that member's twin as soon as another process answers at its address, even with a refusal.

**Test.** `test_a_replacement_displaces_a_machine_that_still_runs_in_a_restored_cluster` in `tests/contract/membership/test_following_members.py`, which failed without the fix.

**Cost.** The two machines race for the free place, so it may take a few redials.
