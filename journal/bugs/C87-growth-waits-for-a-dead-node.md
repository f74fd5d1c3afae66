# C87: a growth never ended if one node of three died as it began

**Symptom.** An independent tester (a model) killed a node for good just after `repartition` was committed. The new logs never came up, and meanwhile `backup` and `reconfigure` were refused.

**Cause.** Every start of a log is a recovery, and with an odd number of nodes a bare majority cannot finish one, since a disk may be old.

**Fix.** The entry that founds the logs also lists each member's running process, by its random token. Such a process has had no earlier start in the new logs, so it opens them as after a vouch that is known to be true.
A node that restarts meanwhile recovers as usual. Vouching for every founder would have been wrong, since a snapshot from before the growth founds the logs a second time.

**Test.** `test_a_growth_ends_although_a_node_dies_for_good_as_it_begins`.
