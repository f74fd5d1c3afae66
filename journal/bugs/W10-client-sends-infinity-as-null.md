# W10: the client sent infinity as null

**Found by** the first independent review of the API (a model).

**How it showed.** `timeout_s=math.inf` meant the default.

**Cause.** The JSON encoder writes null for it.

**Fix.** The client and `keelhaul submit` refuse it, and name the field.

**Test.** `test_a_value_that_json_cannot_hold_is_refused` in `tests/client/test_client_calls.py`.

**Cost.** One walk over each body.
