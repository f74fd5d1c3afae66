# W228: a first call that got 503 started its session's clock

**Found by** the independent tester who checked clients' records against the promises (a model).

**How it showed.** A cut lost the home's reply to a first call, which got 503. The first accepted call then asked for 600 s, and got 550 to 590.

**Cause.** No verdict on that call was ever reported, so the home presumed that the session had begun. A call that came within 10 s took it for one that overlapped, and counted from it too.

**Fix.** A join now names its job's key hash, which is saved with its offer. While no call has been reported, the next one asks each such key's partitions when its last job ended. A key that has had no job since its join does not start the clock.

| option | why not, or why |
| --- | --- |
| Count from now if a search finds no job | A search misses deleted jobs, so an accepted call whose report was lost could be forgotten. It also finds the jobs of an earlier session of that name. |
| Have the refusing node tell the home later | It may be dead, and it never heard its serial. |
| Wait for the verdict, as for another deadline | A retry would wait up to 10 s, or get 503 again. |
| **Ask by key hash** | Chosen. A deletion keeps the time of its job's end. |

**Cost.** One read for each unreported key over 1 s old, in sessions with no reported call. The call gets 503 if that key's partition cannot answer. A saved offer is 18 bytes larger.

**Limits.** Release 0.6.0 cannot say when a job ended, so this begins at `finalize`. `test_nor_does_it_before_finalize` is the expected failure. Joins within 1 s count as one beginning.

**Tests.** `test_session_after_a_lost_reply.py` and `test_session_calls.py` in `tests/gateway`.
