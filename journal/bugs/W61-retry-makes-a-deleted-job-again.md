# W61: a retry made a job again after another had deleted it

**Found by** the independent tester of the fixes to requests (a model).

**How it showed.** A reply to `keelhaul submit` was lost, a reader of the feed deleted the job, and the retry
made a second.

**Cause.** My fix of L12 let a caller's own key learn the new deletion even after a try in doubt, to keep
reuse working through a fail-over.

**Fix.** Nothing learns it after a try in doubt: not the client, a chat's later try, or a node that a proxy
has told.

**Test.** `test_a_job_that_was_deleted_between_two_tries_is_not_made_again` in
`tests/client/test_client_calls.py`.

**Cost.** Using a key again during a fail-over can end in an unknown outcome, which a repeat settles.
