# W85: a `min_tokens` above `max_tokens` failed as `context_exceeded`

**Found by** the independent tester of clients, connectors and tenants (a model).

**How it showed.** vLLM's refusal of `min_tokens` failed a job of two letters for lack of room.

**Cause.** Any refusal with `max_tokens` beside "less than" was read as a server's limit.

**Fix.** Not if it names an option that is compared with `max_tokens`. The job is `rejected`.

**Test.** `test_an_option_that_asks_for_more_than_max_tokens_is_no_overflow` in
`tests/backends/test_server_errors.py`, which failed before.

**Cost.** None.
