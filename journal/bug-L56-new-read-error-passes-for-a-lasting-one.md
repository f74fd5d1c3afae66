# L56: a new read error passed for a lasting one

**Found by** a tester of stored data (a model), by reading. A developer (a model) reproduced it in one process.

**How it showed.** One job had a lasting read error and came last in a page. A read error of a moment then struck the next page, and its
29 sound jobs were sent to the new node as lost, with no wait.

**Cause.** Since C69, a page took over the wait of the row before it, whatever that row's error had been.

**Fix.** It does so only if the page before was cut short at 256 bad rows, which is the case that C69 was about.

**Left as it is.** An error that begins just as such a long range ends is still taken for a part of it. To tell them apart costs
10 s for each 256 jobs, which held C69's change for minutes. The new node asks again for every job that it stored as lost.

**Test.** `test_a_new_read_error_is_waited_for_though_the_row_before_its_page_is_bad` in `tests/disk/test_disk_keeping.py`,
which failed without the fix.

**Cost.** A bad range that crosses the end of an ordinary page waits 10 s once more.
