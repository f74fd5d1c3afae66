# S76: a job's trial passed to the model that took its name

**Found by** the reviewer of the design (a model).

**How it showed.** After two renames, an open job's next step ran on a vendor's `listed_only` model that no trial had named.

**Cause.** A job's copy of its trial held only names.

**Fix.** A job in a trial stores the list of models that it was accepted with, and `tried_models` finds them by their ids.

**Tests.** `tests/settings/test_trial_follows_a_name.py`, and `test_a_jobs_trial_follows_its_model_and_not_the_name`.
