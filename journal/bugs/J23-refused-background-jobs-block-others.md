# J23: one tenant's refused background jobs stopped every tenant's

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** With `large` out and `small` refusing 200 jobs as too long, another tenant's job was never sent
to `small`.

**Cause.** The fix of W70 keeps such jobs on their executor, where they filled its window.

**Fix.** Up to 5,000 of them are held beside the window.

**Test.** `test_jobs_that_wait_after_a_refusal_do_not_keep_others_from_the_server` in
`tests/leader/test_background_queue.py`.

**Cost.** An executor holds those jobs unpacked. Beyond 5,000 they keep others out again.
