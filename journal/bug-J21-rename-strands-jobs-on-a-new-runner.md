# J21: after a rename, jobs wait for their time-out on a process that started later

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** 6 of 6 accepted jobs that named the old model timed out beside idle servers. This is the price
of W1's fix.

**Cause.** Only a router that saw the reload knows where the removed model stood.

**Fix.** Not fixed. The manual says to let such jobs end first.

**Test.** `test_a_router_that_starts_after_a_rename_ends_the_steps_that_use_the_old_name` in
`tests/routing/server_choice/test_step_bounds.py`, which is expected to fail.

**Cost.** None.

**Options.** Failing after a while would also fail every job during a forgotten reload. Passing on what replaced
the name could cross a bound, if the name returns for a stronger model. Storing with each job the models that it
allowed would fix it.
