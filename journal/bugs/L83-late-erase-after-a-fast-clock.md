# L83: a late erasure destroyed later jobs after a clock was days wrong

**Found by** the author of L57, as a limit of that fix. An independent tester (a model) reproduced it.

**How it showed.** A leader's clock ran three days ahead, a tag was erased, and the clock was corrected. The same request, delivered again, erased 10 of 10 later jobs.

**Cause.** The bound was a time of creation, and those go back once a leader finds its floor over two days ahead. A leader whose clock is days behind has the same effect.

**Fix.** The bound also holds each log's own time, which never goes back. A cancel or a deletion finds no job that was accepted after it. See [the options](../bounds-by-the-logs-clock.md).

**Tests.** `tests/gateway/test_late_erase_after_fast_clock.py`, and `test_a_tags_bound_spares_later_jobs_after_a_clock_went_far_back` in `tests/operations/test_late_requests.py`.

**Limit.** Bounds that are issued before an upgrade from 0.6.0 is finalized have no log time.
