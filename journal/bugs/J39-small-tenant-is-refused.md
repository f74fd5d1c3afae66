# J39: a tenant far within its share was refused beside two heavy ones

**Found by** the independent tester of the core (a model).

**How it showed.** With no fault, 4 to 10% of its one-second jobs got `busy`, with predicted waits of up to 45 s.

**Cause.** A wait is scaled by the tenant's part of the queue ahead, over its share. When its own last job was all
that was ahead, that multiplied the whole pool's wait by four.

**Fix.** The wait is not scaled up for a tenant that has fewer jobs than its assured slots.

**Test.** `test_a_small_tenants_own_queued_job_does_not_multiply_its_predicted_wait` in
`tests/routing/queueing/test_tenants.py`, which failed before. In the finder's plan, 3 and 2 of 122 jobs were
refused just before the fix, and none in two runs after it.

**Cost.** None was seen.
