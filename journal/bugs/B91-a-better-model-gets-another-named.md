# B91: a model that became better had another named as degraded

**Found by** an existing test, once an unrelated change had moved its random draws. It failed with 8 seeds of 24.

**Cause.** A rise was taken to move each measure as a fall does, in reverse. But agreement can rise only as far as the other model allows, while the better model wins nearly every dispute. That looked more like the other's fall.

**Fix.** A rise has loadings of its own. No seed of the 24 fails, and the evidence reaches at most 0.72 of what is needed. In 18 runs with a real fall, the model was named as soon as before.

**Test.** `test_other_changes_blame_no_model`, in `tests/routing/quality_signals/test_decline.py`, unchanged.
