# B66: the client raised TypeError for a `msgspec.Raw`

**Found by** the independent tester of clients and connectors (a model), as a lead.

**How it showed.** 0.4.0 sent such a value as it was.

**Cause.** The check for values that JSON cannot hold knew fewer types than the encoder.

**Fix.** It leaves other types to the encoder.

**Test.** `test_json_that_is_already_encoded_is_sent_as_it_is` in `tests/client/test_client_calls.py` failed before
the fix.

**Cost.** None.
