# W162: consent to a model id outlasted its roll-back

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** After a trial of another id was undone and applied, a server could return to it unnoticed. No release had it.

**Cause.** W129's first fix took the model's own id for another model's, and so kept the earlier consent.

**Fix.** The roll-back replaces it.

**Test.** `tests/routing/test_model_ids.py`.

**Cost.** None.
