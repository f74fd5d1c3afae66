# B3: closing the client hung other threads

**Found by** the first independent review of the API (a model).

**How it showed.** A call that began during `close` never returned.

**Cause.** It was handed to a loop that then stopped.

**Fix.** Work is handed over under a lock, and refused once closing has begun.

**Test.** `test_every_thread_returns_once_the_client_is_closed` in `tests/client/test_client_calls.py`.

**Cost.** None.
