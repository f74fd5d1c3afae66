# C93: a node that was cut off called a new key unknown

**Found by** the independent tester (a model), as a violation of P80 in `storm` (seed 309568) and, at a runner, in `live-chats` (seed 242423).

**How it showed.** A key was issued, and a node that had just been cut off answered it with 401. A client takes that as final, where it would have tried another node after a 503.

**Cause.** For an unknown issued key, a node waits to hear that its settings are current. It gave up silently after 2 s. Its earlier confirmation holds for 4.5 s, so it then judged by its old keys.
The status paths, which stay open to the last known operators' keys, did not wait at all.

**Fix.** A wait that runs out is a 503, on every path. So a made-up key with the issued prefix also gets 503 at a node that is cut off.

**Test.** `tests/contract/settings/test_new_key_at_a_cut_off_node.py`. It fails without either half of the fix.
