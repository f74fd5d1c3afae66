# T4: `keelhaul chaos` excused more than the promises do

**Found by** a reading of the project's own journal, docs, notes and tests (a model).

**How it showed.** Any fault anywhere excused a request that outlived its cancel, a closed stream or a late
expiry. Nothing forbade a needless `busy` or an `internal_error`.

**Cause.** Each excuse was written wide enough to pass, and a node's slow recovery lengthened its own.

**Fix.** An excuse needs a fault that could be the cause, and ends 30 s after it. `busy_has_cause` is new.
`released_in_time` counts requests, an exit gets 30 s, only an outage after a time-out is due delays it, and a
request that was given up may not start a deleted job again. The fault `slow-links` and the scenario
`late-requests` are new.

**Test.** `tests/chaos/test_chaos_checks.py` has a breach for each.

**Cost.** None.

`busy_has_cause` takes a refusal for lack of CPU on trust, since the record does not show CPU. A small leak of
tokens beside a running request still shows only once that server is idle.
