# S110: an edit of a removed model was made in its namesake

**Found by** the independent tester of the fixes to settings (a model).

**How it showed.** A stale file's edit gave a private model a removed pool's servers, which got 12 of 12 prompts.

**Cause.** The merge fell back on the name even when it knew that the entry stood for a removed model.

**Fix.** It does so only for an entry that stands for no known model.

**Tests.** `tests/contract/settings/test_stale_edit_lands_in_a_namesake.py`.
