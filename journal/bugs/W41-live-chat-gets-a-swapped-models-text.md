# W41: a live chat was sent a swapped model's text, and then failed

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** 26 chats in two soaks.

**Cause.** The id was checked only at the end of the reply, when a live step can no longer be tried again.

**Fix.** The executor checks it before the first text goes out, and holds that attempt's text back.

**Test.** `test_a_live_chat_is_sent_none_of_its_text` in `tests/contract/operations/test_swapped_model.py`.

**Cost.** The chat waits for the wrong reply to end before its retry.
