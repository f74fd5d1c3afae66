# C54: a chat behind a slow link stays open 13 s after its job has ended (open)

**Found by** the independent tester of the core (a model).

**How it showed.** A follower's links slowed to 3.2 s each way during a chat. The chat ended in a 504 that names
its job, 13 s after that completed. A node that is cut off answers after 5 s.

**Cause.** The node hears of the end late. It is not current, so it needs a read index, which takes longer than a
read may. It then tries again, as it must through a fail-over.

**Fix.** None.

**Test.** `tests/operations/test_chat_behind_a_slow_link.py` is expected to fail.

**Cost.** None.

**Tried.** Allowing only 2.5 s of further tries after a read that timed out still gave 13.5 s in one run, and would
fail more chats in a slow fail-over, so it was undone. By reasoning: answering from the node's own copy could serve
a job over 5 s after its deletion.

Failing a chat's reads as soon as its node is 5 s behind should meet the 10 s. It was not built: any lag of 10 s,
as after a pause or on full cores, would then fail every chat at that node, where most now get their answers.
