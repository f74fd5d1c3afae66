# S81: one node's older file lifted a tenant's limit

**Found by** the independent tester of known issues (a model).

**How it showed.** A node started with a file from before the limit, and the tenant's text went to a forbidden model.

**Cause.** A reload committed the loss of `models` like any other edit, as B93 had decided.

**Fix.** Only `apply` loosens a limit. See [the design](../only-apply-loosens.md).

**Tests.** `tests/contract/settings/test_older_file.py`, and `test_no_two_files_loosen_a_limit`.
