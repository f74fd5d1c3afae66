# W4: `run` raised a bare `Denied` for a job that went on

**Found by** the independent tester of the clients (a model).

**How it showed.** The key was rotated during the wait, and the error named no job.

**Cause.** Only `Unavailable` was given the `job_id`.

**Fix.** Every error after the acceptance has it, and `keelhaul submit` prints it.

**Test.** `test_a_run_whose_key_is_removed_names_the_job_that_goes_on` in `tests/client/test_client_calls.py`.

**Cost.** None.
