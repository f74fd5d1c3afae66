# B9: a heartbeat broke a live response in OpenAI's Node client

**Found by** the independent tester of the clients (a model).

**How it showed.** Every live answer of over 10 s failed.

**Cause.** `response.in_progress` stands for the whole response, and had no output.

**Fix.** Once text has begun, the heartbeat is an empty delta.

**Test.** `test_no_heartbeat_takes_back_the_text_of_a_response` in `tests/api/test_slow_streams.py`.

**Cost.** None.
