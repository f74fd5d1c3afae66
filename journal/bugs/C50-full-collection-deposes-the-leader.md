# C50: a full garbage collection beside many waiters deposed the leader

**Found by** a reading of the project's own journal (a model).

**How it showed.** A leader of three held 12,000 waiters, and was sent open jobs of 1 MB. After about 360 of them it scanned its heap for 0.69 s,
freed 1,394 objects, and lost the lead.

**Cause.** A full scan follows growth that waiters and jobs do not explain, and each was allowed 24 KiB whatever its text.

**Fix.** Twice the bytes of the unfinished jobs, the log, uploads and unread replies count as explained too. Before a scan, free memory is given
back to the system, and the growth is measured again. In two runs of the same load, with 500 jobs, no node paused for over 0.1 s in a scan and the lead stayed.

**Test.** `test_no_full_scan_follows_growth_that_text_explains_or_that_is_free_again` in `tests/runtime/test_garbage.py`. It has a mock
collector; the run on nodes takes a minute, and was not kept.

**Cost.** More garbage may gather while much text is held. A scan for real garbage still takes as long, and beside such a crowd can still cost an election, since CPython cannot scan in slices or let other threads run meanwhile.

**What went wrong on the way.** Memory that was free before the first measurement hid later growth once it was given back, which made an older test
fail in CI. It is now given back before that too.

**Options.** Putting every scan off while there is a crowd would trade a second's election for memory without bound.
[The earlier options](../garbage-collection.md#options) still do not work.
