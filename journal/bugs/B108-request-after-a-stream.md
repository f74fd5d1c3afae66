# B108: a stopping node dropped the request that followed a stream

**Found by** the tester who checked a record of clients' requests against the promises.

**How it showed.** A client streamed a chat through SIGTERM, and then submitted a job on the same connection. It got no reply, though the node still served.

**The cause.** A stopping node closed each connection after its reply. A stream's head had gone out before the signal, without `Connection: close`, so the client could not know.

**The fix.** Only a reply whose head says so closes its connection. After any other, the node stays for 0.5 s more, within `drain_s`, so that the next request does not cross the closing.

**The test** is `tests/contract/api/test_request_after_a_stream.py`.
