# W232: calls that were then refused ended their session

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** reading the code, as a lead. Its fixer reproduced it on a virtual clock, and not on real nodes.

**How it showed.** After 255 calls, one that overlapped a refused call got a new deadline. So did one that came behind 300 overlapping calls, all of which were refused.

**Cause.** Calls with no verdict counted toward the 256.

**Fix.** A call that would be past the last only by those waits for their verdicts, as it does for an undecided deadline.

**Cost.** At most 256 calls of a session are on their way to acceptance at once. A further one gets 503 after 6 s.

**Tests.** `test_only_an_accepted_call_is_a_sessions_last` and the next in `tests/gateway/test_session_calls.py`.

## Verdicts that never come

**Found by** the independent tester of clients (a model), on real nodes.

**How it showed.** Fifty calls got 503 at a runner that was cut off one way. Accepted call 207 then got a new deadline.

**Cause.** A call that the home has not heard of again in 10 s counted as accepted for good.

**Fix.** The home counts such calls apart, and that count is saved and handed to a new home. If the session is over only by them, the next call lists its jobs, and the home keeps the larger of that number and its reported calls.

| option | why not, or why |
| --- | --- |
| Never count them | An accepted call whose node died would let its session go on too long. |
| Ask by key hash, as for W228 | A client repeats a 503 under the same key, so one job would speak for several calls. |
| **List the jobs at the limit** | Chosen. No other call pays for it. |

**Still open.** An unreported call whose job is deleted does not count. If the list takes over 3 s, as with a bucket that is down, they all count. So they do for a call that comes through 0.6.0.
Only its job tells an accepted call from a refused one. We did not refuse the call when the list is slow, since a bucket that is down would then stop the session.
The expected failures are `test_an_unheard_call_counts_though_its_job_is_deleted` and the next.

**Tests.** `test_refusals_that_the_home_never_heard_of_do_not_count` and the next three.
