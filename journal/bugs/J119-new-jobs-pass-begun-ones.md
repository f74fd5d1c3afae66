# J119: new jobs got the memory that begun jobs were refused

**Found by** an independent tester of the core (a model).

**How it showed.** With one tenant at 70 to 80% of the memory, 15 of 15 closing appends of 40 bytes got `busy`, and after each its new job of 7 MB was accepted.

**Cause.** S102's fix lowered one tenant's thresholds for appends to 67 and 70%, and left that for its new closed jobs at 80%.

**Fix.** For a minute after a refused append, the tenant's new jobs must fit below the lowest threshold for appends. A standing rule for every tenant with open jobs was not built: abandoned ones would have kept out its other work until they timed out.

**Tests.** `test_new_jobs_pass_begun_ones.py` and `test_controller.py` in `tests/admission`.

**Cost.** The appends still wait until the jobs that were admitted earlier free memory.
