# B40: a hang-up during a submit in doubt did not cancel its chat

**Found by** the independent tester of the fixes to requests (a model).

**How it showed.** The job ran to its end for nobody.

**Cause.** The chat ended in `outcome_unknown` with no job to cancel.

**Fix.** If its caller has gone, the node looks for the drawn key each second, and cancels what it finds. It
stops after 30 sure answers that there is none.

**Test.** `test_so_is_one_whose_caller_hangs_up_while_its_submit_is_in_doubt` in
`tests/api/test_slow_streams.py`.

**Cost.** None.
