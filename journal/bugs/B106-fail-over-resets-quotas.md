# B106: a fail-over to a new node reset every quota

**Found by** the independent testers of settings and of clients' records (models).

**How it showed.** A tenant that had used ten times its quota got 202 again after a rolling restart.

**Cause.** The new leader's empty copy of the count replaced everyone's.

**Fix.** The leader goes on from the fullest copy, and processes send what that lacks. See [the design](../counting-tokens-once.md).

**Tests.** `tests/contract/telemetry/test_quota_forgotten.py`, and `test_a_leader_with_an_empty_copy_learns_what_a_dead_process_used`.
