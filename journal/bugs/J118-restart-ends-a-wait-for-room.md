# J118: a restart ended the wait for a roomier model

**Found by** an independent tester of the fixes (a model).

It is [J92](J92-restart-in-a-brief-removal.md) with a prompt so long that the small model is never tried. The cause and the fix are the same.

**Test.** `tests/contract/settings/test_restart_ends_the_wait_for_a_roomy_model.py`.
