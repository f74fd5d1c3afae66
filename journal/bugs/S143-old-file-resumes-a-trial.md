# S143: an old file resumed a trial of a `listed_only` model

**Found by** a developer (a model), while reproducing a tester's lead that adding such a model to a trial ended the trial. Both were shown on the settings' functions alone.

**How it showed.** `apply` set a trial's `share` to 0. A reload of the earlier file set it back.

**Cause.** A model counted as being tried if any split gave it a weight. The guard also dropped a whole trial for one model.

**Fix.** A trial with no share tries nothing. Only the barred model is left out of a split, so the rest of the trial goes on.

**Tests.** The last three in `tests/settings/test_former_servers_and_workflows.py`.
