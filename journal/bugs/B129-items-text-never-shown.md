# B129: the dashboard and `explain` never showed an item's text

**Found by** a reviewer of the dashboard (a model).

**How it showed.** A `for_each` step read "Review: {{item}}", even when one item had failed the job.

**Cause.** Both showed the request, which holds only the template. Items that come from an output were in no reply.

**Fix.** With `?include=request` each item has the start of its text. The node supplies it, since finding the array in an output again in
JavaScript would be a second copy of that logic. It is cut at 200 characters, because many steps may share one large array (S97).

**Test.** `tests/api/test_dashboard_of_a_failed_job.py`.
