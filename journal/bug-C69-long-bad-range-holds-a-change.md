# C69: a bad range of a thousand jobs held a change of nodes

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** A lone node with 1,420 unreadable jobs grew to three. After 700 s the copy had reached job 897, and
was still slowing.

**Cause.** A page is read again for each bad row in it. That outlasted the 5 s after which a peer asks again, and each
request began another such read on the same thread.

**Fix.** A page ends after 256 stand-ins, and a request for a page that is being read for that peer is ignored.

**Test.** `test_a_page_ends_within_a_long_bad_range` in `tests/disk/test_disk_keeping.py`, and the tester's script.

**Cost.** None that was seen. Behind a read error, each such page still waits 10 s to see whether the error lasts.
