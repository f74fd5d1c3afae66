# S8: a quoted request was read as the server's limit

**Found by** the first independent reviews of the API and of the model backends (models).

**How it showed.** A number in a prompt that the server quoted became its output limit for all tenants. "KV
cache" in such a quote counted as an overload.

**Cause.** Limits, overloads and dialects were read from an error's whole text.

**Fix.** They are read only from the text before the first echo of the request (`backends/echoes.py`), and a
full cache only from a 5xx. The router's own rule for sharing a limit guards against an echo that this misses.

**Test.** `test_what_an_error_quotes_of_a_request_is_no_evidence` in `tests/backends/test_server_errors.py`.

**Cost.** A refused request's body is encoded again and searched up to twelve times.
