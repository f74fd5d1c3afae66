# B127: for a tenant, a finished step's server changed its name

**Found by** the independent tester of clients and protocols (a model).

**How it showed.** A later step that finished first showed `server-1`, and then `server-2`.

**Cause.** Servers were numbered in the order of the JSON.

**Fix.** They are numbered in the order of the commits.

**Test.** `tests/contract/api/test_finished_step_changes_its_server.py`.
