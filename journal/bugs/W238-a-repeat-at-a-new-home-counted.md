# W238: after `repartition`, a repeat counted as a further call of its session

**Found by** the independent tester who checked clients' records against the promises (a model), on real nodes.

**How it showed.** If a keyed repeat was the first request that a moved session's new home saw, the session lasted for 255 calls. The repeat also restarted its five idle minutes.

**Cause.** Only a report that counts can bring a session to its new home, and the repeat sent one.

**Fix.** A repeat leaves the session at its former home, as a refusal does, and the next accepted call brings it along. A repeat still counts if it may stand for a first try that no home has heard of: where the session is known only from its jobs or from unreported calls, or its job has a deadline that the homes lack.

**Not chosen.** A report that carries a session without counting needs new fields for the count and the idle time, and a second way through `SessionBook.report`.

**Tests.** `test_repeats_at_a_new_home_are_no_further_calls` and the next two in `tests/gateway/test_session_calls.py`.
