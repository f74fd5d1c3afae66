# C126: one small job hung each node that ran it

**Found by** the independent tester of costly inputs (a model).

**How it showed.** A server's error quoted `exceeds_max_max_...`, and two nodes of three stopped answering.

**Cause.** A repeated group in a regular expression could split that word in exponentially many ways.

**Fix.** The group is unambiguous and bounded. The other compiled expressions were tried on long repetitive texts. None was exponential, and the quadratic ones that see outside text are anchored, get short text, or run in a checking process.

**Test.** `tests/backends/test_odd_replies.py`.

**Cost.** None.
