# W16: a trial of `small` ran on `large`

**Found by** the independent tester of running steps (a model).

**How it showed.** 38 of 40 steps, with outputs that fitted both.

**Cause.** The draw was among the models with four times the predicted room.

**Fix.** It is among those that may have room. A step leaves the split after a cut, or while its models have no
working server (J5).

**Test.** `test_a_trial_leaves_its_split_only_for_an_output_that_does_not_fit` in
`tests/routing/attempts/test_cut_outputs.py`.

**Cost.** A live step still keeps to the split only where its limit surely fits, since a cut would fail its job.
