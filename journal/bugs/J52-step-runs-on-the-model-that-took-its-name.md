# J52: a step ran on the model that had taken its bound's name

**Found by** a tester of the fixes to routing (a model), who left it as a lead. A developer (a model) reproduced it on a virtual clock.

**How it showed.** A job with `max_model: large` outlasted the renaming of `large` and the arrival of a stronger model of that name, and ran on the new one.
With `min_model` and a weaker newcomer it was the same.

**Cause.** A step's stored ids were consulted only for a name that the file lacked.

**Fix.** A model also counts as renamed while its name is still there, if its id has gone to a new name, or to one that another rename has freed.
What stands in for a removed model follows such a rename too.

**Test.** `test_a_step_follows_its_model_though_another_takes_the_name` and the three tests after it, in `tests/routing/server_choice/test_step_bounds.py`.
Eleven of their cases failed before, and two are controls. On a real node, 8 of 8 jobs ran on the new model before, and none after.

**Cost.** None that was measured. The lookup is cached.

**What failed.** An independent tester of this fix (a model) retired the weakest model and moved each name to the next, so that no name was new, and 6 of 6 steps ran outside
their bounds. The name of a model that is gone now counts as free too. `test_a_step_follows_its_model_to_the_name_of_one_that_was_retired` failed before that.
That let a retired model's name, now another's, stand in for its neighbour (`test_a_name_that_a_rename_has_taken_does_not_stand_in_for_its_former_neighbour`).
And when the newcomer was itself renamed, the record of that drew the steps to it (`test_a_step_stays_with_its_model_when_the_one_that_took_its_name_is_renamed`). Both are fixed.

In 100,000 random histories of up to six changes, 9,181 steps could run outside their bounds before the fix, and 4,402 after. In 4,039 of those the bound's model was gone.
Two of them had had no model before, and four other steps lost theirs.

**Options.** Following the id wherever it goes would send steps to the wrong servers when an operator puts two swapped ids right.

**What that left.** Models that only exchanged names were not followed, and a step whose model was gone ran on the next one of its name. Both were expected failures of 0.5.0.
A file cannot say which model a name used to mean.

**The final fix.** [Committed settings](../committed-settings.md) give each model a permanent id when it is committed (`settings/model_identity.py`). A step is stored with those ids,
and may use only the ones that were within its bounds. `routing/removals.py` and most of the tests named above went with that. Two swapped ids that are put right look
like nothing that is known, since the ids and the servers disagree, so both models get new ids and their steps wait. A step of 0.5.0 has no permanent ids, and runs only where neither
the name nor the id was ruled out.

`test_a_step_follows_its_model_when_two_exchange_their_names` and `test_a_step_whose_model_is_gone_does_not_run_on_one_that_it_had_ruled_out` now pass.

**Cost.** A step with a bound no longer moves to a model that was added after it was accepted. If its own are all removed, it waits five minutes and fails.
