# W10: a valid history was put in an order that servers refuse

**Found by** the first independent review of the connectors to model servers (a model).

**How it showed.** A message between a call and its output got 400 from every attempt.

**Cause.** Items were passed on in their order, which chats do not allow.

**Fix.** An assistant's text joins the message that has its open calls, and each result goes directly after
its call.

**Test.** `test_the_results_of_calls_follow_them_at_once` in `tests/api/test_chat_answers.py`.

**Cost.** None.
