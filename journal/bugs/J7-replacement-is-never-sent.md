# J7: a silent request stayed open for good once its replacement was preempted or rejected

**Found by** the first independent review of routing (a model).

**How it showed.** The job held a slot for a day.

**Cause.** A preempted step was started again only if it had no request at all, and a lone silent one was never
closed.

**Fix.** Stalled requests do not count, and a lone one is closed after the stated time.

**Test.** `test_a_background_step_starts_again_beside_its_silent_request` and
`test_a_silent_request_is_closed_when_no_other_may_start` in `tests/routing/attempts/test_stranded_steps.py`.

**Cost.** None that was seen.
