# W4: the client raised a refusal after a lost reply

**Found by** the first independent review of the API (a model).

**How it showed.** It raised `Denied`, which says that nothing changed, though the first try had been saved.

**Cause.** A 4xx was raised without a look at the doubt.

**Fix.** After a try in doubt it raises `OutcomeUnknown`, with the key and the refusal.

**Test.** `test_a_refusal_after_a_lost_reply_is_an_unknown_outcome` in `tests/client/test_client_calls.py`.

**Cost.** None.
