# B146: a later reload drained a model's last server

**Found by** an independent tester of the fixes to reloads (a model). It followed from the fix of S138, and was never released.

**How it showed.** `apply` removed server B. One reload added B again, which was left out. A second drained A, and every job timed out.

**Cause.** The second reload's only edit was `draining`, so no return was seen, and B145's guard did not run.

**Fix.** A merge does not drain every server unless the file does so too.

**Test.** `tests/contract/settings/test_drain_after_a_left_out_return.py`.
