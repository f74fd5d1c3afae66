# J47: a rehearsed restore ran the live cluster's jobs

**Found by** a tester of the fixes to histories (a model), by reading, and left as a lead.

**How it showed.** Backups of both followers ran elsewhere with the live secret. Once they had no leader of their own, live jobs' steps were requested with the rehearsal's settings.
After a first fix, a copy that waited for the other one to start still did so, with or without `--vouch`.

**Cause.** A copy's executors call the node that its file leaves out, and followed any invitation. Only runners kept to one history.
The first fix compared epochs, but until a copy has begun its own, it has the live one.

**Fix.** A node's executors ignore the nodes whose epoch differs from their own node's. After a start they also answer no invitation until their own
node has heard a leader, and knows that leader's epoch. A leader calls only the members' own addresses, so a copy never hears the live one.

**Test.** `test_one_that_has_no_leader_runs_no_live_job` in `tests/contract/membership/test_rehearsals.py` failed without the first fix.
`test_one_that_waits_for_its_other_copy_runs_no_live_job` failed without the second, in both its forms.

**Cost.** After a vouch, an executor may redial its leader once. After a start, executors attach up to 0.1 s later. Those of a node that has yet to hear
a leader, as when its disk does not open, run no steps. A new leader waits up to 1 s for them, and for a copy's. `Members` has a new field with a default.

**Options.** Reporting ready only once the executors know the epoch would not have covered a copy that is never ready. Waiting until the node is up
would leave a node's executors idle for all of a long recovery. The invitations are kept and answered later, since a redial would cut calls off at each start.

**Wrong guess.** What the first fix left was taken for a moment of 0.1 s after the copies were ready. It lasted from a copy's start until its first election.
