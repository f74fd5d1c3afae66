# J140: five seconds of 500s failed a sound wide job

**Found by** an independent tester of the fixes (a model).

**How it showed.** A job of 30 items ran alone. Its server answered 8, and then gave 500 to everything for 20 s. The job failed as `attempts_exhausted` after 5 s.

**Cause.** Since J128's fix, a job's items are one witness against a server that has answered them. So the breaker never tripped, and only a tripped breaker gave the 30 s of grace.

**Fix.** The job gets that grace once such a server has failed four of its steps, and its last four requests. The breaker is left alone: counting the items apart again would let bad items take the server from other jobs (J128).

**Cost and limit.** A job with four or more bad items after a good one may retry them for 30 s longer before it fails. A lone job with three items or fewer left gets no grace, like a lone job of one step. Nor do dropped connections or denials earn it.

**Test.** `tests/routing/test_wide_job_in_a_brief_outage.py`.
