# L74: one bad bit in `identity` made `recover` refuse a folder

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** Even with `--force`, ten intact jobs could not be taken in.

**Cause.** Every folder's identity had to pass its checksum.

**Fix.** One wrong byte is found by trying each against the checksum, which also saves a lone node that has no backup. With worse damage, a `--from` folder is read under another's identity if their logs share a term, since terms are drawn at random. Otherwise it takes `--force`. Always asking for that was simpler, but it also waives the check for read errors.

**Tests.** `tests/contract/recover/test_recover_needs_the_identity.py`, `tests/recover/test_made_folders.py`.
