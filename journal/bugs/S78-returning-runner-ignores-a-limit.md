# S78: a runner that returned from a cut sent new jobs to a forbidden model

**Found by** an independent tester of settings, keys and money (a model).

**How it showed.** A tenant was confined during a cut. When it healed, the runner sent up to 16 of that tenant's new jobs to the forbidden provider.

**Cause.** Steps could run by settings that had been current once, however long ago. Jobs came as soon as the leader was in reach, and settings up to a quarter of a second later.

**Fix.** Jobs and appends carry the version of the settings that accepted them, and their steps wait until the executor has it. See [the design](../checked-as-sent.md).

**Tests.** `tests/contract/settings/test_returning_runner_ignores_a_limit.py` and `tests/executor/test_what_is_sent.py`.
