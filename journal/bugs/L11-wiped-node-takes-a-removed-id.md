# L11: a wiped node took a removed id from one stale peer

**Found by** a reading of the project's own journal, docs and notes (a model).

**How it showed.** A node had been removed and added again. On an empty folder it heard only a peer from
before that, took its old id, and exited as removed when a current peer called.

**Cause.** With three nodes one member's word is enough to join, and a removal was final.

**Fix.** An id that was taken on an empty disk is provisional until the node has been up under it. If it turns
out to be removed, the node starts again and waits to join, unless it saw that change under way. A joining
node also listens for half a second unless all of its file have answered.

**Test.** `test_a_wiped_node_that_took_a_removed_id_from_a_stale_peer_joins_again` in
`tests/membership/test_joining_again.py`.

**Cost.** Half a second more for a node that joins while another is down.
