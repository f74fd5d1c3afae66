# W239: a session's home counted a call's report twice

**Closed in 0.8.0,** where [a session follows from one log](../sessions-from-one-log.md). The rest of this page is about the mechanism that was removed, and so were the tests that it names.

**Found by** a developer (a model), with `make simulate`, as "a session hears of each step at most once". It was not shown on real nodes.

**How it showed.** A report's reply was lost with its connection, so it was sent again. Meanwhile a later call had heard of that job's end. The session then listed the job as unread again, and routing was told of its steps twice. A repeated report of a refusal also took a second call off the session's count.

**Cause.** The home knew a repeat only by finding its job among the unread calls. A job leaves those once it is heard of, and a refused call has none.

**Fix.** A report of this term and session counts only while its call is still awaited.

**Still open.** One whose call joined under an earlier leader is known only by its job. It counts twice if a later call has heard of that job's end, or if it names no job. The session then ends a call early.
Counting every such report as unheard would let the list of jobs decide, as for [W232](W232-refused-calls-end-a-session.md). But most are no repeats, and those would be lost if their jobs were deleted. An exact answer needs the serials in the session's record.
The expected failure is `test_a_report_counts_once_though_it_comes_again_after_its_job_is_heard_of`.

**In the same run** the simulator took a refused read of a job's ending for a crash, though the request that made it had handled it. Those reads are now on its list of the tasks that a request gathers.

**Test.** `test_a_report_that_is_sent_again_changes_nothing`.
