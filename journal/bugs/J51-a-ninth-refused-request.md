# J51: a step that every server refused was sometimes sent nine times

**Found by** a developer (a model), as a reviewer's test of J10 failed in 4 runs of 14.

**How it showed.** In a new pool, servers saw nine requests for a step whose limit is eight failed attempts. On a virtual clock that happened on 17 seeds of 300.

**Cause.** A side request that explored another model was refused too, and was not counted.

**Fix.** A side request that is refused for its size or content counts against its step. That count does not move to another executor.

**Test.** `test_a_refused_side_request_is_one_of_a_steps_eight_attempts` in `tests/routing/attempts/test_false_failures.py`. It failed before the fix.

**Cost.** Such a step has one try fewer of its own.
