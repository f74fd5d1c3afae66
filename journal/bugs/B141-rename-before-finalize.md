# B141: a rename before `finalize` stranded steps

**Found by** the independent tester of the fixes to settings (a model), before any release had it.

**How it showed.** A model whose servers differed only in their queries got a new id at a rename, or when its removal was undone.

**Cause.** Fingerprints are not committed until then, so its servers looked like others.

**Fix.** The node fills them in from its own file for the comparison. A rename that is first read at a node's start still gets a new id until `finalize`.

**Tests.** `tests/settings/test_rename_before_finalize.py`.
