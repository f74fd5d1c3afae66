# C69: a bad range of a thousand jobs held a change of nodes

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** A lone node with 1,420 unreadable jobs grew to three. After 700 s the copy had reached job 897, and
was still slowing.

**Cause.** A page is read again for each bad row in it. That outlasted the 5 s after which a peer asks again, and each
request began another such read on the same thread.

**Fix.** A page ends after 256 stand-ins, and a request for a page that is being read for that peer is ignored. A page
that begins within a range whose read error has lasted does not wait again.

**Test.** `test_a_long_bad_range_is_sent_in_short_pages_after_one_wait` in `tests/disk/test_disk_keeping.py`, and the tester's script.

**What failed.** With a wait of 10 s for each page, the tester's case still took over 150 s.

**Cost.** None that was seen.
