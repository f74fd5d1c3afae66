# J7: a job timed out with a whole answer in hand

**Found by** the independent tester of running steps (a model).

**How it showed.** 10 of 10, while a second attempt for quality ran on.

**Cause.** Nothing bounded that attempt.

**Fix.** The best answer is committed when the job could otherwise not end by 80% of its time-out.

**Test.** `test_an_answer_in_hand_is_committed_before_the_time_out` in
`tests/routing/attempts/test_false_failures.py`.

**Cost.** None that was seen.
