# B173: `keelhaul check` called a file valid without a verdict on its schemas

**Found by** a review of the fix to J172 (a model).

**How it showed.** A workflow's strict schema had 20,000 optional members and one with `type = "str"`. `check --offline` said "is valid" after 4.9 s. With 3,000 members it named the flaw. A small schema passed too if the checking process was slow to start or died.

**Cause.** `check` used the API's rule, which accepts a job after 4 s or a failure, since each output is checked anyway. Nothing checks a file after `check`.

**Fix.** `check` waits for the verdict, whose CPU time is bounded, and reports the lack of one as an error. The API is unchanged.

**That refused a sound file,** as a tester (a model) found. Eleven patterns like `^[\p{Alphabetic} ]{1,150}$` took longer to compile than the 0.27 s that a schema of 1 KB had. The operator's own schemas now have a minute, since no tenant waits behind them.

**Tests.** `test_check_passes_no_workflow_without_a_verdict` and its neighbours in `tests/backends/test_checking_a_workflows_schemas.py`.
