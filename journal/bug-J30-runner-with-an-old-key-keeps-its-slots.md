# J30: a runner with an old `api_key`, or without an `extra_sampling` option, kept its slots

**Found by** the tester of the fixes to routing (a model), by reading.

**How it showed.** With one node and such a runner, 6 of 6 jobs timed out after 40 s, in either case, though the node could have run them.
An alert did say that the files differed.

**Cause.** The fix of J1 compared only the lists of servers. A probe takes a 401 for a sign of life.

**Fix.** The leader also sends each model's options, and a digest of its key and id. An executor counts a model as lacked once it has been
without an option for 6 s. So it does once the servers have only denied it for 6 s, if its digest is not the leader's. A reload that changes its key ends that, and so do ten minutes.

**Test.** `tests/executor/test_older_files.py`. Its first three cases failed without the fix, and the others are controls.

**Cost.** One more field in `Pool`, with a default. If the leader's own key is the old one, its executor keeps any slots that it has.

**Options.** Comparing keys alone would idle machines that have keys of their own, or that were reloaded first. Going by denials alone would, after
an outage of the servers' authentication, leave all the work to the first executor that got through.
