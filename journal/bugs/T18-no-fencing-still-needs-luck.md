# T18: the planted bug `no-fencing` still needed luck

**Found by** a run of the heavy tests.

**How it showed.** One run broke 13 checks, but not `committed_once`. The next broke that 570 times.

**Cause.** As in [T10](T10-a-planted-bug-was-caught-by-luck.md), the unfenced leader never became ready again in the first run. Why no client saw both outputs during the cut was not traced.

**Fix.** The test now asks for three checks that the cut itself breaks. In those two runs `needs_majority` had 16 and 23 violations, `never_lost` 19 and 9, and `never_backward` 171 and 175.

**Cost.** That left `committed_once` with no planted bug. So `half-an-output` was added, which commits a stream that broke off and needs no race. It broke that check 825 times. That a step never changes is still shown only on made-up records.

**Test.** `test_a_planted_bug_is_caught[no-fencing]` and `[half-an-output]`.
