# W199: on very slow links, a session's first call runs out of time

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** an independent tester (a model), in the fix of W141.

**How it showed.** At 0.5 s each way a first call took 7.2 s, against 3.6 s on 0.6.0. At 1.2 s it got 504, where 0.6.0 answered in 6.4 s. Each figure is one run. At 1 s a plain job is accepted, and a first call is not.

**Cause.** The join takes two round trips, since the home confirms that it leads. Early in a term a search takes 1 s more. The submit then needs two round trips, all within the request's 8.5 s.

**Not fixed.** We weighed these and built none.

| option | why not |
| --- | --- |
| Give the join up after 1.5 s, as 0.6.0 did, or skip the confirmation | The deadline would be a guess, which was W141. |
| Give the submit its time afresh | A request would take over 10 s. |
| Confirm beside the job's commit | The job is stamped before that, and may be in another partition. It needs a redesign. |

**A second attempt.** We took the search out altogether, which is the most that running it beside the join could gain. Each figure is one run on three nodes.

| each way, s | a plain job | a first call | a first call with no search |
| --- | --- | --- | --- |
| 0.5 | 2.0 s | 7.0 s | 6.0 s |
| 0.9 | 3.6 s | 9.0 s | 9.0 s |
| 1.0 | 4.0 s | 504 | 9.0 s |
| 1.2 | 4.8 s | 504 | 504 |

That would pass the test below, but only move the limit from about 0.94 to 1.06 s, and spend the few searches that a process may make on calls that need none. It was not kept.
A first call's deadline must be committed before its job is, or a new leader could give the session another. Two commits in a row from a follower take four round trips, where a plain job takes two.
Closing the gap needs the session and its first job in one log, and a job's key, not its session, decides its partition.

**Test.** `tests/gateway/test_session_on_slow_links.py`, which is expected to fail.
