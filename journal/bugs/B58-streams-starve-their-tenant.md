# B58: a tenant's event streams shut out its reads and cancels

**Found by** the independent tester of the core (a model).

**How it showed.** With 600 streams on 20 running jobs, every read and cancel at that node got 503. It was a
regression of S54's fix, and was never released.

**Cause.** Streams were charged for each event but took a turn only at their start, so the tenant's debt was never
paid.

**Fix.** A stream takes a turn before each event, and is never refused. Reads, events, changes and submits are paced
apart.

**Test.** `test_costly_streams_wait_and_leave_their_tenant_its_reads_and_cancels` in
`tests/api/test_shared_limits.py`, and the tester's script.

**Cost.** An event may come up to 4.5 s late at a tenant that is past its share.

**Tried.** I had seen that streams spend without turns, and wrongly took a cap on the debt to be enough.
