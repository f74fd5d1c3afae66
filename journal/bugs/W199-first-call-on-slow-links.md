# W199: on very slow links, a session's first call runs out of time (open)

**Found by** an independent tester (a model), in the fix of W141.

**How it showed.** At 0.5 s each way a first call took 7.2 s, against 3.6 s on 0.6.0. At 1.2 s it got 504, where 0.6.0 answered in 6.4 s. Each figure is one run. At 1 s a plain job is accepted, and a first call is not.

**Cause.** The join takes two round trips, since the home confirms that it leads. Early in a term a search takes 1 s more. The submit then needs two round trips, all within the request's 8.5 s.

**Not fixed.** We weighed these and built none.

| option | why not |
| --- | --- |
| Give the join up after 1.5 s, as 0.6.0 did, or skip the confirmation | The deadline would be a guess, which was W141. |
| Give the submit its time afresh | A request would take over 10 s. |
| Confirm beside the job's commit | The job is stamped before that, and may be in another partition. It needs a redesign. |

**Test.** `tests/gateway/test_session_on_slow_links.py`, which is expected to fail.
