# S62: jobs of many `developer` messages stopped the cluster

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** Four jobs of 9,999 `developer` messages each, on a server that refuses that role, gave
another tenant 503s and 504s for over a minute. 0.4.0 was not affected.

**Cause.** The fix of S7 joins those messages into one `system` message, and copied the whole text again for
each, on the event loop.

**Fix.** The texts are gathered and joined once.

**Test.** `test_many_developer_messages_are_joined_quickly` in `tests/backends/test_requests_sent.py`, which
failed before.

**Cost.** None.
