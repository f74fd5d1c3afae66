# W4: doing as `submit` said made a second job

**Found by** the independent tester of the clients (a model).

**How it showed.** It printed a key that no command line could send.

**Cause.** `--idempotency-key` names a run, and each job's key adds its number.

**Fix.** A run without a name draws one, and the error gives the option to pass.

**Test.** `test_doing_as_an_unknown_outcome_says_makes_no_second_job` in `tests/cli/test_job_commands.py`.

**Cost.** None.
