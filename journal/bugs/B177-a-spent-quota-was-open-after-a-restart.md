# B177: a spent quota admitted jobs just after a restart

**Found by** the independent tester of the promises (a model), in its record of a run.

**How it showed.** With two workers a node, a tenant far over its quota got 4 to 34 jobs in when every node had restarted. With one worker it got none.

**Cause.** [K41](K41-quota-is-not-stored.md)'s fix had only a node's first worker read the saved count. Another that led a partition judged by an empty copy until its first report was answered, up to a second later.

**Fix.** Every worker reads the file at its start, and only the first writes it.

**Test.** `test_a_spent_quota_holds_at_every_worker_from_the_first_moment_of_a_restart` failed 4 of 4 times without the fix, and passed 12 of 12 with it.
