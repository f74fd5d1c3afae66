# S158: an old file enlarged a trial of a `listed_only` model

**Found by** an independent tester of the fixes to budgets and settings (a model).

**How it showed.** By reading, and then on the settings' functions alone: a reload raised a `share` from 0.01 to 1.

**Cause.** The guard asked only whether the model was being tried at all.

**Fix.** A reload cuts the `share` so that such a model sees no more than before, whether as drawn or with the rest of the split down. Keeping the earlier trial whole would have kept a model in it that the file takes out. A test had asserted that a higher share is taken; it now asserts that of a lower one.

**Tests.** `tests/settings/test_former_servers_and_workflows.py`.
