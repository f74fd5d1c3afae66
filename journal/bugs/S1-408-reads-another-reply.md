# S1: after a 408, one tenant's tokens went out in another's chat

**Found by** the first independent review of the model backends (a model).

**How it showed.** A server answered 408 on a kept connection and then stopped listening. The live chat that
got the 408 streamed another tenant's tokens, and that tenant's job completed with a gap.

**Cause.** `Exchange.on_end` put the connection back in the pool, and also kept it to report from if
reconnecting failed. By then another request was using it.

**Fix.** A connection that gave a 408 or nothing is closed. Any other goes back to the pool only after its
reply has been read, so no reader ever holds a pooled connection.

**Test.** `test_a_request_that_got_408_takes_no_tokens_from_its_old_connection` in
`tests/backends/test_model_connections.py`. It fails on the old `exchange.py`.

**Cost.** One new connection after a 408.
