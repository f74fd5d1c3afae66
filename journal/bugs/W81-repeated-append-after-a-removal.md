# W81: a repeated append got 422 once its model was removed

**Found by** the independent tester of the core (a model).

**How it showed.** An append with a `min_model` was saved, and a reload removed that model. The repeat got 422, so
a caller who had lost the first reply took saved steps for refused ones.

**Cause.** The models were checked before the job was read. W4's fix had covered only submits and chats.

**Fix.** If the settings object, the job is read. Where it already has steps, nothing can be added, and the leader
says whether this is a repeat or a conflict.

**Test.** `test_a_repeated_append_gets_its_job_after_what_it_names_is_removed`, which failed before the fix.

**Cost.** One read for such a refusal.
