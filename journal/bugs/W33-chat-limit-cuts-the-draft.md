# W33: a chat's token limit cut the draft

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** A whole revision of 5 tokens ended in `length`, and with a format the job failed.

**Cause.** My fix of W3 gave the chat's `max_tokens` to the step that may stand in for the last.

**Fix.** That step keeps its own limit, as it did before.

**Test.** `test_the_limit_cuts_no_draft` in `tests/api/test_chat_answers.py`.

**Cost.** A draft that passes its check is the answer, even if it is longer than the chat's limit.

**Tried.** I first ran the last step whenever the draft was over the limit. The check of promises then failed
in every plan, since `skip_if` alone must decide. Cutting the reply would make it differ from the committed
output.
