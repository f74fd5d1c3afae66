# B130: a failed step looked like one that never began, and its retries like a wait for a slot

**Found by** a reviewer of the dashboard (a model).

**Cause.** Every step without an output is `pending`, and only the error's message names the one that failed. A step's time outside its
requests all counted as `queued`, though most of it was the pause before each retry. That sent operators to add servers.

**Fix.** The dashboard and `explain` mark the step or item that the message names. A field for it would have needed a new record, and
would not have helped stored jobs. A wait that follows the same step's failed attempt counts as `failed`. That includes a true wait for
the retry's slot, which the records do not tell from the pause.

**Test.** `tests/api/test_dashboard_of_a_failed_job.py`.
