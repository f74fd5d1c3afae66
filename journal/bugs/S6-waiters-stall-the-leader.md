# S6: 5,000 waiters on one job deposed the leader

**Found by** the first independent review of behaviour under stress (a model).

**How it showed.** All were answered in one turn of the loop.

**Cause.** Only jobs of over 512 KiB took turns.

**Fix.** All reads do, 2 MiB at a time. Fair queuing by tenant and size keeps small reads from waiting behind
a crowd.

**Test.** `test_a_crowd_of_waiters_causes_no_election` in `tests/contract/operations/test_crowds_of_readers.py`.

**Cost.** None.
