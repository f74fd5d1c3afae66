# S55: eight tenants' long checks kept every other tenant's waiting

**Found by** the developer who fixed S41 (a model), by reading.

**How it showed.** Beside eight tenants with a slow schema and outputs of 900 KB, a check of one character waited
until the first of them ran out of time.

**Cause.** Each tenant may use one of eight processes.

**Fix.** Checks that may take over 1 s get at most six of them.

**Test.** `test_many_tenants_long_checks_leave_a_process_for_a_short_one` in
`tests/backends/test_schema_checks.py`, which failed before.

**Cost.** Outputs of over about 37,000 characters still take turns with other tenants' long checks, now at six
processes.
