# T24: the planted false refusal was no longer caught by its own check

**Found by** a developer (a model). The planted bug failed four other checks, but `refusal_creates_nothing` fired in only one run of seven.

**Cause.** That check needs submits that are in doubt. The run's one long pause gave about 30, because a woken node gave its waiting submits almost no time. Since [B162](B162-woken-node-says-busy.md) they succeed.

**Fix.** The run has only stalled disks. The check then fired 137 and 192 times in two runs. The patch, the seed, the duration and the check that must fire are unchanged.

**Test.** `test_a_planted_bug_is_caught[false-refusal]`.
