# W175: an adapter's reply wiped its base's change of id

**Found by** an independent tester of the fixes to model ids (a model). It was in the fix of W165, and never released.

**How it showed.** The id in a base's replies changed while the server's list stayed the same. An adapter's output was then committed,
the warning went, and a reload no longer accepted the new id.

**Cause.** A list that matched the accepted id was taken to show that the base had been put back, even if the list had never changed.

**Fix.** Only a list that has changed and come back clears the change. The cost is that, with an unchanged list, adapters stay refused
until the base next replies or the id is accepted.

**Test.** `tests/contract/backends/test_new_reply_id_beside_an_adapter.py`.
