# J122: after the upgrade from 0.6.0, an unchanged gateway seems to have changed its model

**Found by** the independent tester of the fixes to replies (a model).

**How it showed.** A scripted gateway opened under the requested id and gave its text under its provider's. Its jobs failed as `unusable_output` after the upgrade. No real gateway that was tried does this.

**Cause.** Release 0.6.0 recorded the first chunk's id. Since W186, the text's id counts.

**Fix.** None by default. The tester proposed to accept the text's id once, if the opening chunk has the recorded one. But W186's gateway, which falls back after its opening chunk, has the same record and sends the same bytes. Its fallback would be committed, and would become the server's name.
The error now names `keelhaul apply` and `changing_ids`, which [can be set during the upgrade](J103-no-vouching-before-finalize.md).

**Test.** `tests/contract/backends/test_sound_replies_near_broken_ones.py` has the expected failure and the error.
