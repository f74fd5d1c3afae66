# W75: a tool that llama.cpp could not read failed the job for another reason

**Found by** the independent tester of the clients and connectors (a model), on a real server, as a lead.

**How it showed.** llama.cpp answered 500 to a malformed tool. The job took eight attempts and failed
`attempts_exhausted`, though its request was at fault.

**Cause.** Every 500 counted as a fault of the server.

**Fix.** A 500 that begins with one of llama.cpp's messages for a request that it cannot read is a refusal.
The wordings are from issue threads, and the fix was tried against a mock.

**Test.** `test_a_500_for_a_request_that_cannot_be_read_is_a_refusal` in
`tests/backends/test_server_errors.py`, which failed before.

**Cost.** None.
