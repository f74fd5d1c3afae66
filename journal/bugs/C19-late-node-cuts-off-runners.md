# C19: a node that slept through a change cut runners and workers off

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** As it woke, 12 of 12 live chats were superseded. If it died again within a second, a runner
refused every submit for good.

**Cause.** Lists of members had no version, and a guest believed the last that it had heard.

**Fix.** Lists carry their epoch and version. A guest dials the newest that it has ever heard together with
the newest of a node in reach, and always its own node.

**Test.** `test_the_majority_serves_after_a_late_node_has_come_and_gone`,
`test_running_steps_survive_the_return_of_a_late_node` in `tests/contract/membership/test_following_members.py`.

**Cost.** None.

**Options.** Keeping only the highest would tie a runner for good to a history that the operator has since
given up.
