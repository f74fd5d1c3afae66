# J31: one tenant's job kept a hosted model throttled for all

**Found by** the independent tester of clients, connectors and tenants (a model).

**How it showed.** Three servers sent 429 with `Retry-After: 20` only to one job that was too large for their
limit. 33 of 41 of another tenant's jobs took over 10 s.

**Cause.** Any `Retry-After` throttled its server for everyone, and the job walked over all of them for ever.

**Fix.** A step throttles only the first server that tells it to wait. After that it waits alone, unless three
steps are waiting for that server. While only one tenant has been told to wait, another's step with nowhere else to
go tries the server, one at a time, and its answer ends the pause.

**Test.** Three tests of `retry_after` in `tests/routing/attempts/test_stranded_steps.py`, which failed before, and
`test_a_lasting_limit_is_not_tried_by_every_step_that_it_has_refused` beside them.

**Cost.** A server that is really at its limit may get one request from a second tenant during the pause. A
tenant's own oversized job can still pause a lone server for that tenant, once.

**What failed.** A later tester showed that three oversized jobs of a tenant's own, or of two tenants, still throttled every server. So a step that is
under 80% of the smallest refused request may try too (`test_oversized_jobs_do_not_keep_servers_throttled_for_small_ones`, which failed before).
 In the first version no step throttled twice. By reading, under a lasting limit every step that
had once been refused would then ask again in each period.
