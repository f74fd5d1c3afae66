# W239: a session's home counted a call's report twice

**Found by** a developer (a model), with `make simulate`, as "a session hears of each step at most once". It was not shown on real nodes.

**How it showed.** A report's reply was lost with its connection, so it was sent again. Meanwhile a later call had heard of that job's end. The session then listed the job as unread again, and routing was told of its steps twice. A repeated report of a refusal also took a second call off the session's count.

**Cause.** The home knew a repeat only by finding its job among the unread calls. A job leaves those once it is heard of, and a refused call has none.

**Fix.** A report of this term and session counts only while its call is still awaited. One whose call joined under an earlier leader is still known only by its job, so such a repeat may count twice.

**In the same run** the simulator took a refused read of a job's ending for a crash, though the request that made it had handled it. Those reads are now on its list of the tasks that a request gathers.

**Test.** `test_a_report_that_is_sent_again_changes_nothing`.
