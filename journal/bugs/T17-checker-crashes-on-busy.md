# T17: the promise checker crashed at a `busy` for a request with no job

**Found by** the independent tester of the promises (a model).

**How it showed.** `keelhaul chaos stories` ended in `KeyError` and gave no verdict.

**Cause.** Since the work on C82, a node that sheds a keyless submit unread says `busy`. The checker looked up that call's submission, but a request that is wrong on purpose has none.

**Fix.** Such a call is judged as a normal job's. No excuse was added, so `wrong_requests` still flags it.

**Test.** `tests/chaos/test_excuses.py`.
