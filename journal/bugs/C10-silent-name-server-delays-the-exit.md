# C10: a silent name server delayed the exit

**Found by** the first independent review of the system's edges (a model).

**How it showed.** With four models on `servers_dns`, SIGTERM took over 30 s.

**Cause.** All sources were read in turn, on a thread that the exit waits for. The same held up a start, and
every `servers_file`.

**Fix.** Each source is read on a daemon thread of its own, and what is late is taken in a later round.

**Test.** `test_a_silent_name_server_delays_neither_a_servers_file_nor_the_exit` in
`tests/contract/runtime/test_host_names.py`.

**Cost.** None.
