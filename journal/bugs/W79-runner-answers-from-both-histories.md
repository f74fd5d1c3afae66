# W79: a runner answered from both sides of a restore

**Found by** the tester of the fixes to consensus and membership (a model), by reading.

**How it showed.** Three nodes were backed up and shrunk to one. While that one was paused, the other two were restored and vouched for. Once
it woke, a runner said 404 for jobs that the restored cluster had acknowledged.

**Cause.** A runner asked any node with the cluster's id. Machines that a restore gave up serve on if they are a majority of their own membership.

**Fix.** Each node already tells its guests its epoch and its members. A runner keeps each node's last word, and uses only the nodes of one
epoch that has a majority of its members: the one that descends from the others, or else the one whose members its file lists, or else the only one in reach. It takes no orders from the others either. While that side is down, it answers 503.

**Test.** `test_a_runner_answers_only_from_the_restored_side` in `tests/membership/test_runner_between_histories.py`, which failed without the fix.

**Cost.** An operator who keeps the earlier side, and does not add the restored nodes to it, restarts the runners. A runner that has never reached a
majority of the restored side cannot know of it.

**What went wrong on the way.** At first the highest such epoch won. A tester of the fixes (a model) showed that a restore from a backup which is older than a
vouch may draw a lower one, in each partition apart. The runner then kept to dead machines, or to the wrong side. Nodes now tell all their epochs, in one more field.

The test on nodes then failed once in CI. A runner had stopped dialling the removed nodes, so it heard of their restore only if the other side was
silent for long enough. It now always dials the nodes of its file, though it asks only members, and at its start it listens for up to half a second.

**Options.** The highest epoch alone would let one stray machine of an earlier restore take the runner, since epochs are drawn at random.
Going by the nodes in reach would send it back to the other side at each outage.
