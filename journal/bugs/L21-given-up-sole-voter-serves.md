# L21: a sole voter from an abandoned history served beside the live cluster

**Found by** the tester of the fixes to consensus and membership (a model).

**How it showed.** It said 404 for 5 of 5 live jobs and accepted new ones, if its epoch happened to be the higher.

**Cause.** Before its log opens, it asked only whether the peer's forks cut it off. A later epoch is never cut by an
earlier fork.

**Fix.** It compares both ways, as heartbeats do.

**Test.** `tests/membership/test_two_restores.py`, in both orders of the epochs.

**Cost.** None.
