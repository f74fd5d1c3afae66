# J101: a provider that picks a model for each request could not be used

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** Each reply under another id than the first was refused. No release had it.

**Cause.** It had worked only through the rule that W130 removed.

**Fix.** `vouched_for = ["changing_ids"]` accepts them. Nothing in such a reply tells it from a swapped server's.

**Test.** `tests/routing/test_model_ids.py`.

**Cost.** Such a model needs that setting, and so a finalized cluster.
