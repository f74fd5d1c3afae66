# J10: a step got 11 failed attempts

**Found by** the first independent review of routing (a model).

**How it showed.** Refusals for size were not counted.

**Cause.** They took a path of their own.

**Fix.** They count. So that eight are enough, a search for a limit moves on to other servers, and after two
failures to the most room.

**Test.** `test_refusals_count_toward_a_steps_eight_attempts` in `tests/routing/attempts/test_false_failures.py`.

**Cost.** A search for a limit that no server states has fewer tries.

**What failed.** Merely counting them failed a job where six of eight servers rejected everything, since the search
stayed on those.
