# J21: a step for a new model ran on the one that had had its name

**Found by** an independent tester of the fixes (a model). The append's case was found by reading.

**How it showed.** `large` was renamed, and a rolling reload then added a new `large`. 10 of 40 jobs for it ran on the old one: those
of the reload's first second. So could any step that was appended to a job from before the rename.

**Cause.** A router guessed from a job's age, and from other routers' news, which model a name meant.

**Fix.** A submit or an append that names a model is stored with the names and ids of the models that it was accepted with, and only
that list decides what may stand in. What a router has seen removed now only decides whether a step with no model fails or waits. A step
that may be newer than the removal waits 3 s for news of the name first. Steps that an earlier release stored have no list, and use the
router's record as before.

**Test.** The last three tests in `tests/routing/server_choice/test_step_bounds.py`, and `test_name_that_returns.py` beside it, on real
processes. That one failed before the fix.

**Cost.** The list of models in each such submit and append. `JobRequest.model_lists` and `Appended.models` are new, with defaults.
A model that is renamed and given another id while a job waits is now taken for removed.

**Options.** Storing only the id does not do, since a new model's id is by default its name. A name that the router's file has still means
that file's model: until a machine is reloaded, its `large` is the old one, for whichever job.
