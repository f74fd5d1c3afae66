# B128: an HTTP/1.0 stream stayed open, and the client raised foreign errors

**Found by** the independent tester of clients and protocols (a model).

**How it showed.** With `Connection: keep-alive`, a stream was open 12 s after its end. Half an emoji raised `UnicodeEncodeError`.

**Cause.** HTTP/1.0 has no chunks, so only a close ends a stream. The encoder's errors were not caught.

**Fix.** Such a stream is closed. A body, id or idempotency key that cannot be sent is an `InvalidRequest`.

**Test.** `tests/contract/api/test_small_faults.py` and `tests/client/test_decimal_that_is_no_number.py`.
