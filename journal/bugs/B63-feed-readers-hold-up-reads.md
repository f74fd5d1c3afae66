# B63: a tenant's readers of the feed held up its plain reads

**Found by** the independent tester of the fixes to requests (a model).

**How it showed.** Beside 64 readers of pages of 1,000 jobs, a read of one job took 3.7 s, and some got 503. It was a
regression of S54's fix, and was never released.

**Cause.** All of a tenant's reads shared one account and one queue.

**Fix.** Lists, the feed and waits at the feed each have their own. A wait at the feed takes a turn for each look. The
tester's reads now take 0.04 s.

**Test.** `test_costly_scans_do_not_hold_up_their_tenants_reads` in `tests/api/test_shared_limits.py` failed before
the fix.

**Cost.** In that run 54 of the 174 requests for pages got 503. A crowd that reads large jobs still delays its own
tenant's small reads.

**Tried.** Giving each job one turn a round starved 50 callers who shared a job, beside 950 who polled their own, so
it was undone. With one account for the whole feed, a wait of 1 s took up to 7 s. It now takes 1.2 s.
