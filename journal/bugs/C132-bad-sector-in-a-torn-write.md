# C132: a bad sector in an unconfirmed write kept a single node's jobs unreadable

**Found by** the tester of the fixes to storage after 0.6.0 (a model). Never released.

**How it showed.** 20 of 20 intact jobs answered 503, even after `--vouch`.

**Cause.** Since L69, an unreadable tail makes a stray of its segment. [C130](C130-torn-tail-and-a-deletion.md) then kept a batch with a deleted job from being copied back.

**Fix.** As for C130. The journal is asked by itself, without the text.

**Test.** `test_a_torn_tail_does_not_void_the_batch_of_a_deleted_row` in `tests/disk/test_replacing_before_discarding.py`.
