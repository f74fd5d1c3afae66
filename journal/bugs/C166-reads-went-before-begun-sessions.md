# C166: a crowd of readers got calls of begun sessions refused

**Found by** an independent tester of the fixes of overload (a model).

**How it showed.** While 600 of a tenant's callers read a wide job, its begun session got `busy` for 31 of 38 calls. Another tenant's new jobs were all accepted.

**Cause.** C82's fix refused a tenant's submits while its reads were at risk, and took each for new work.

**Fix.** That refusal spares calls of begun sessions. All 31 were accepted, in a single run.

**Tests.** `tests/gateway/test_reads_first_refuses_begun_sessions.py`.
