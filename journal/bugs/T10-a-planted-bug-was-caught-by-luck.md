# T10: the planted bug `no-fencing` needed luck to break its named check

**Found by** two runs of the heavy tests (a model).

**How it showed.** Ten checks fired, but not `committed_once`. That check had not changed.

**Cause.** It needs a client to see one step's output on both sides of the cut. But the unfenced leader still asked a majority before most reads, so
its outputs mainly showed after the cut had healed, and only if it then served again. It got 78 to 101 violations in our runs, and none in the failed run, where it never became ready.
The schedule also drew its victims at random, and might have spared the leader.

**Fix.** The patched leader answers reads by itself too, and the scenario `cut-off-in-turn` cuts off every node. Three seeds gave 72, 265 and 290 violations of
that check, two of them on a single core. Without the patch the scenario passes all its checks.

**Test.** `test_a_planted_bug_is_caught[no-fencing]`.

**Cost.** The test takes two and a half to three minutes, where it took two.
