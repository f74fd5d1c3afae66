# J21: after a rename, jobs waited for their time-out on a process that started later

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** 6 of 6 accepted jobs that named the old model timed out beside idle servers. This was the price
of W1's fix.

**Cause.** Only a router that saw the reload knew where the removed model stood.

**Fix.** A router saves its list of models and the removals that it knows with what it has learned. A node that
restarts with another list works the removals out from the two. Routers with equal lists tell each other every
second. A removal that a process did not see itself applies only to jobs accepted up to an hour after it, since the
name may have come back.

**Test.** The last four tests in `tests/routing/server_choice/test_step_bounds.py`. The one with a runner failed
before the fix. The finder's test on real processes passes.

**Cost.** A write of `learned` at each start and whenever the models' names change, and a small message a second from each executor
once a model has been removed.

**What failed.** At first the list was saved only every 30 s, so a crash before that and a restart with a new name still stranded jobs.
`test_a_job_follows_its_model_through_a_crash_and_a_rename` in `tests/contract/operations/test_jobs_beside_trouble.py` showed it.

**Options.** Failing after a while would also fail every job during a forgotten reload. Storing with each job the
models that it allowed would not tell a rename from a removal. Comparing a runner's list with its leader's would
take a model that the runner has yet to be told of for a removed one.

**A name that comes back.** A later tester renamed `large`, and then added a new `large` by a rolling reload. 6 of 9 jobs for it ran on the old one, as they had
before this fix. A removal now holds for later jobs only for an hour, also where it was seen, and not while another router says that it has the name.
`test_a_name_that_comes_back_on_another_machine_is_not_taken_for_the_old_one` failed before. A machine that has only missed a rename, with the same
model id, does not count: at first it did, and the jobs that it accepted timed out. After a removal, such jobs wait until every machine is reloaded. That left two gaps, which [a later fix](J21-a-returning-name-ran-on-the-old-model.md) closed.
