# L42: a vouched node's damaged files went at its next start

**Found by** the second independent tester of this round's fixes to storage and consensus (a model).

**How it showed.** It was only read. The docs say that they stay for `retention_s`.

**Cause.** Only the start that had `--vouch` knew that no peer had what they held.

**Fix.** That start leaves an empty file `only-copy` in each.

**Test.** `test_what_a_vouch_set_aside_outlasts_the_next_start` in `tests/disk/test_salvage.py`, which failed before.

**Cost.** They take their room for longer.
