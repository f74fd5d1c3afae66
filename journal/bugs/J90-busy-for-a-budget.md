# J90: jobs got `busy` for a budget that was no obstacle, or never enough

**Found by** independent testers of the connectors and of the design review's suspicions (models).

**How it showed.** With nothing spent, a step dearer than the whole budget got `busy`, as did 32 cheap independent steps. With a budget of 0, so did ten photos that a free model could take.

**Cause.** The check knew one kind of refusal, charged a step for every earlier output, and ruled a free model out by our estimate of images.

**Fix.** A step whose known worst case passes the whole budget gets 422, unless its key already has a job. Only the outputs that a step sees are guessed at. With no money, a free model's server decides whether images fit.

**Tests.** In `tests/money`: `test_busy_for_ever.py`, `test_spent_budget_blocks_free_model.py` and `test_pricing_a_new_job.py`.
