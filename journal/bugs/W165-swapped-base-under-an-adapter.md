# W165: a swapped base went unseen while jobs asked only for its adapter

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** SGLang came back with another base and the same adapter, and the adapter's text was committed. If a job for the base had been refused, the adapter stayed refused after the server was put right.

**Cause.** The adapter's check read the base's latest id, which only a reply for the base set.

**Fix.** With each reply for an adapter, the one base in the server's list is noted as if the base had answered under that id. So the usual warning and `apply` work. Making the parent part of the adapter's id was rejected, since every stored id would then look changed after an upgrade. A list with several ids for the base is not used, as it does not show which of them a reply gives.

**Test.** `tests/routing/test_adapter_only_traffic.py`.

**Cost.** Each list is parsed once more when it is fetched.
