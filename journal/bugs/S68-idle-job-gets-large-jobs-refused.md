# S68: one tenant's idle open job got another's large jobs refused

**Found by** a tester or developer of 0.5.0 (a model), as a lead.

**How it showed.** Only at the controller, with scripted lateness. A tenant that had just sent 6 MiB got 429 beside one
open job that had long waited for steps. It was a regression of S54's fix, and was never released.

**Cause.** A tenant with much new text gave way to any tenant that had a job.

**Fix.** It gives way only to those that had a job begin, grow or end in the last 30 s.

**Test.** `test_nobody_gives_way_to_a_tenant_whose_open_job_has_long_been_idle` in `tests/admission/test_controller.py`
failed before the fix.

**Cost.** A tenant whose steps have all run for over 30 s counts as idle until one ends or it submits again.

**Tried.** By reasoning only: leaving out every waiting job would drop the protection of an agent between its tool
calls.
