# B5: `submit` sent part of a bad file

**Found by** the first independent review of the API (a model), and the independent tester of the clients (a
model).

**How it showed.** The other jobs ran, though one had a bad template or passed 8 MiB.

**Cause.** The file was checked only for its shape.

**Fix.** Each job goes through the API's own checks that need no settings.

**Test.** `test_no_job_is_sent_from_a_file_that_any_cluster_would_refuse` in `tests/cli/test_job_commands.py`.

**Cost.** None.
