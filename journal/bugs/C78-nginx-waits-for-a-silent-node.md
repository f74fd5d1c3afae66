# C78: behind nginx, a third of all requests hung on a silent node

**Found by** the independent tester of clients and connectors (a model). A tester of the fix found that later tries
and large bodies still did.

**How it showed.** With one of three nodes paused, 9 of 26 plain submits and reads got no answer in 20 s.

**Cause.** The shipped file gave every request the hour that a chat needs, and a paused node's kernel still takes
connections.

**Fix.** A try gets 12 s. Chats, streams and waits have locations of their own, for later rounds too.

**Test.** `test_a_silent_node_holds_no_submit_or_read_for_long` in `tests/contract/operations/test_behind_nginx.py` failed
before the fix. The two tests after it cover later rounds and long requests.

**Cost.** A longer file. A chat or wait at a silent node still lasts until its own limit. If the other nodes are busy,
a submit that met the silent one gets 504 after 12 or 24 s, and not `busy`.
