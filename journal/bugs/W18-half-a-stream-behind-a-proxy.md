# W18: half a stream passed for the whole behind a proxy

**Found by** the independent tester of the clients (a model).

**How it showed.** Behind nginx's default HTTP/1.0, 7 of 8 clients returned half an answer when the node was
killed.

**Cause.** Over HTTP/1.0 a reply ends when its connection closes, and a crash closes it too.

**Fix.** Such a stream sets `SO_LINGER` to 0, so a crash resets it. That is undone once the kernel has the
last event.

**Test.** `test_only_a_whole_stream_passes_for_one_over_http_1_0` in `tests/contract/operations/test_behind_nginx.py`.

**Cost.** None.

**Tried.** Refusing to stream over HTTP/1.0 would break every set-up that uses nginx's default.
