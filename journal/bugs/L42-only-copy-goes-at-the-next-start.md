# L42: a vouched node's damaged files went at its next start

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** It was only read. The docs say that they stay for `retention_s`.

**Cause.** Only the start that had `--vouch` knew that no peer had what they held.

**Fix.** That start leaves an empty file `only-copy` in each.

**Test.** `test_what_a_vouch_set_aside_outlasts_the_next_start` in `tests/disk/test_salvage.py`, which failed before.

**What failed.** A member that was vouched for without need could then never be refilled on a half-full disk, as
the independent tester of the last fixes to storage (a model) found. So the mark does not hold when room is short, enough
peers are whole, and nothing shows that the copy has jobs which they lack. Asking whether there had been a
restore since did not help, as every vouch begins an epoch.

**Cost.** They take their room for longer.
