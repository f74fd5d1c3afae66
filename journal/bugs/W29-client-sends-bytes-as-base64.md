# W29: the client sent bytes as base64

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** A tool's output in bytes was committed as its base64.

**Cause.** The JSON encoder does that.

**Fix.** The check for infinity refuses bytes too.

**Test.** `test_a_value_that_json_cannot_hold_is_refused` in `tests/client/test_client_calls.py`.

**Cost.** None.
