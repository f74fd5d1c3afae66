# B142: before `finalize`, a rename that a start read gave a model a new id

**Found by** the developer who fixed the settings (a model), as a gap in those fixes.

**How it showed.** The model's servers differed only in their queries. Its accepted steps waited, and did not run.

**Cause.** Neither the settings nor the node's record of its last file had the queries' fingerprints, since 0.6.0 reads both.

**Fix.** The record keeps them in a field that 0.6.0 ignores. If that release drops the field, the next start is as in B143.

**Tests.** `tests/settings/test_names_through_an_upgrade.py`.
