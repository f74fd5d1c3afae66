# J30: a runner with an old `api_key`, or without an `extra_sampling` option, kept its slots

**Found by** the tester of the fixes to routing (a model), by reading.

**How it showed.** With one node and such a runner, 6 of 6 jobs timed out after 40 s, in either case, though the node could have run them.
An alert did say that the files differed.

**Cause.** The fix of J1 compared only the lists of servers. A probe takes a 401 for a sign of life.

**Fix.** The leader also sends each model's options, and an executor counts a model as lacked once it has been without one for 6 s.
An executor reports the models whose servers have only denied it for 6 s, and a digest of its keys and model ids. Those models count against it
unless all digests are equal. A reload that changes its keys ends that, and so do ten minutes.

**Test.** `tests/executor/test_older_files.py`. Four cases failed without the fix, and two are controls.

**Cost.** Three more fields between leaders and executors, each with a default.

**What went wrong on the way.** At first an executor compared its key with its leader's, which did nothing if the leader had the old one too.

**Options.** Comparing keys alone would idle machines that have keys of their own, or that were reloaded first. Going by denials alone would, after
an outage of the servers' authentication, leave all the work to the first executor that got through.

**What failed.** At first a denial counted the same as a missing model. A later tester showed that a passing 404 at the node then handed every slot to a
runner whose file lacked that model. A missing model now ranks first (`test_a_node_that_was_denied_keeps_the_work_from_a_runner_that_lacks_a_model`, which failed before).

**Once both had been denied.** A node and a runner with an old key then counted as equal, and the runner kept the slots after the node's key began to work,
since only a holder sends requests. Now the keys of equally denied executors take turns at the slots, and the first that is served keeps them. A turn is 3 s if
nothing is served, and 60 s if some model works, since each move disturbs its steps. An executor that has been served nothing since its denial counts as denied every model.
`test_a_node_whose_key_begins_to_work_takes_the_slots_from_a_runner_with_an_old_one` and the test after it failed before.

Turns of 10 s failed that test: a lone denied job spends its eight attempts in about 7 s. For the same reason the 6 s before a denial counted were too long. The first job
that met an old key failed in 5 of 8 runs on the virtual clock, so that is now 3 s (`test_the_first_job_that_an_old_key_meets_moves_before_its_attempts_are_spent`).

Giving a slot to every key at once was not built: a job could stay with the wrong one.

**Limits.** While another model works, jobs may fail before the right key has its turn. The turns themselves spent attempts, which is [J54](J54-turns-of-keys-spend-attempts.md). A denial of more models than the holder's lasts its ten minutes.
