# B12: a trailing slash in `servers_file` doubled a server

**Found by** a second independent tester of the operator's tools (a model).

**How it showed.** A server with 2 slots ran 4 requests, and got new ones while it was draining.

**Cause.** Discovery compared URLs as written, while the file's rules and the connections drop the slash.

**Fix.** Discovery drops it too when it compares.

**Test.** `test_a_trailing_slash_makes_no_second_server` in `tests/config/test_discovery.py`.

**Cost.** None.
