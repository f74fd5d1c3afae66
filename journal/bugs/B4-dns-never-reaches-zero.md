# B4: `servers_dns` could never reach zero servers

**Found by** the first independent review of the system's edges (a model).

**How it showed.** A model was scaled to zero, and kept its last address. When a stronger model got that
address, its jobs timed out.

**Cause.** "No such name" was treated like a silent name server.

**Fix.** It means no servers, once it has been said twice. The alert stays.

**Test.** `test_an_address_moves_on_from_a_model_that_was_scaled_to_zero` in
`tests/contract/runtime/test_host_names.py`.

**Cost.** A name server that wrongly denies the name for 4 s takes the servers away until it recovers.
