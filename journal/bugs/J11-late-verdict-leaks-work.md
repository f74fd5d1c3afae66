# J11: refused jobs stayed in flight for good

**Found by** the independent tester of late messages (a model).

**How it showed.** After a rush with runners 1 s late, an idle cluster had 37 to 40 jobs in flight and said `busy`.

**Cause.** An offer came back to its first executor. The leader took the old refusal for the new answer and sent no
drop, while the executor had admitted the new offer.

**Fix.** Every refusal and release is answered with a drop.

**Test.** `test_an_old_refusal_of_a_job_that_was_offered_again_leaves_nothing_behind` in
`tests/leader/test_late_messages.py`.

**Cost.** One small message for each refusal by a router.
