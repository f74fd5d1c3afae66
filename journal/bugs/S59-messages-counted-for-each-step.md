# S59: jobs of many messages and steps held other tenants up

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** Forty clients that sent 10,000 empty messages and 32 steps delayed another tenant by 8 s, and moved
the lead.

**Cause.** The size of the input was summed over every message again for each step, in three places.

**Fix.** A request keeps that sum.

**Test.** `test_a_jobs_messages_are_counted_once_for_all_its_steps` in `tests/jobs/test_sizes.py` failed before the
fix.

**Cost.** A small dictionary for each job that has messages.
