# J21: a step for a new model ran on the one that had had its name

**Found by** an independent tester of the fixes (a model). The append's case was found by reading.

**How it showed.** `large` was renamed, and a rolling reload then added a new `large`. 10 of 40 jobs for it ran on the old one: those
of the reload's first second. So could any step that was appended to a job from before the rename.

**Cause.** A router guessed from a job's age, and from other routers' news, which model a name meant.

**Fix.** A submit or an append that names a model is stored with the names and ids of the models that it was accepted with, and
that list decides what may stand in. What a router has seen removed now mainly decides whether a step waits for a reload. A step
that may be newer than the removal waits 3 s for news of the name first. Steps that an earlier release stored have no list, and use the
router's record as before.

**Test.** The last six tests in `tests/routing/server_choice/test_step_bounds.py`, and `test_name_that_returns.py` beside it, on real
processes. That one failed before the fix.

**Cost.** The list of models in each such submit and append. `JobRequest.model_lists` and `Appended.models` are new, with defaults.

**Options.** Storing only the id does not do, since a new model's id is by default its name. A name that the router's file has still means
that file's model: until a machine is reloaded, its `large` is the old one, for whichever job. [J52](J52-step-runs-on-the-model-that-took-its-name.md) makes one exception.

**What failed.** At first the stored list also chose a neighbour for a name that the router had merely not heard of yet. An independent tester of this fix (a model) showed two
regressions in a plain rolling reload. The neighbour's name could be another model in the older file, so a step ran on one that it had ruled out. And a long step failed for lack of room
on the neighbour, where it had waited for the new model. Now only the same model under another name stands in, until the removal is known.
`test_only_the_same_model_stands_in_for_one_that_was_not_seen_to_go` and the test after it failed before that.
The same tester found that jobs failed if one reload added a model's successor and a second removed the model, since their lists lacked the successor. For a step that is older
than the removal, the router's own record now places a model that the list lacks. The file's last test failed before that.
