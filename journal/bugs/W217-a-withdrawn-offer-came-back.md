# W217: a refused call's offer came back from the log

**Found by** an independent tester (a model), in the fix of [W204](W204-first-calls-in-a-hand-over.md).

**How it showed.** Two overlapping first calls with a deadline of 10 s got `busy`, and the retry 7 s later was given 3 s. A call with another deadline, beside a refused one, waited 6 s and got 503.

**Cause.** A refusal took the empty session out of memory at once, before the record that withdraws its offer had committed. Any call in between restored the older record, with an offer that nobody would ever report. A join that was given up left the same state.

**Fix.** The home remembers the serials of withdrawn offers for the 10 s in which an offer can hold calls back, and leaves them out of what it restores.
We did not keep the empty session, since a flood of refusals would then push real ones out of memory.

**Tests.** Three in `tests/gateway/test_session_calls.py`, which give commits a duration.
