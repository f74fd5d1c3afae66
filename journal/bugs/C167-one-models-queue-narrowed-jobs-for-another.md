# C167: a queue for one model made items for another run one at a time

**Found by** an independent tester of the fixes of overload (a model).

**How it showed.** Behind four large jobs for a busy model, 32 items of a second each took 24 s on an idle one. On 0.6.0 they took 1.1 s.

**Cause.** C160's fix counted prompts' bytes by tenant, though branches are counted by tenant and set of models.

**Fix.** Both have the same holder. The items took 1.1 s, in a single run. The limit on all prompts together still binds, so deep queues of large prompts for several models leave little for one more.

**Tests.** `test_one_models_queue_narrows_jobs_for_another.py` and `test_branching.py` in `tests/executor`.
