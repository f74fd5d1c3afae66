# B70: an operator's empty `tenant` in a body meant `default`

**Found by** a tester or developer of 0.5.0 (a model), as a lead.

**How it showed.** A job, chat or response with `"tenant": ""`, as from an unset variable, was accepted for the tenant
`default`, whose keys could then read it.

**Cause.** An empty name was taken for none. Only queries refused it.

**Fix.** It gets 422. A keyed repeat still finds the job of an earlier try.

**Test.** `test_an_empty_tenant_is_not_the_default_one` in `tests/api/test_job_endpoints.py` failed before the fix.

**Cost.** A caller that sends an empty name for none must leave it out, or send null.
