# W2: background jobs accepted a swapped model

**Found by** the independent tester of running steps (a model), and the independent checkers of the record of every
promise (models).

**How it showed.** 8 of 24 background steps committed the wrong model's text, with no restart.

**Cause.** Their router had a table of its own.

**Fix.** Both routers use the process's table.

**Test.** `test_for_background_jobs_and_new_runners` in `tests/contract/operations/test_swapped_model.py`.

**Cost.** None that was seen.
