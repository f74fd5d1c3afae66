# B64: `submit --idempotency-key ""` gave a later run the earlier answers

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** An unset variable named every run alike.

**Cause.** The command tested only for a missing option, and adds a line's number to the key, so the node saw no empty
one.

**Fix.** An empty key is a usage error.

**Test.** `test_an_empty_key_does_not_name_every_run_alike` in `tests/cli/test_job_commands.py` failed before the fix.

**Cost.** None.
