# B107: tokens counted twice, or late

**Found by** the independent testers of settings and of clients' records (models).

**How it showed.** A tenant got 429 at 56% of its quota, and others after 70 s of using nothing.

**Cause.** Reports had no numbers and no ages, and tokens that were used while a quota was lifted were reported when it came back.

**Fix.** Readings have both, and are taken also while a quota is lifted. See [the design](../counting-tokens-once.md).

**Tests.** `test_quota_counted_again.py`, `test_quota_counted_late.py` and `test_quota_counts_old_tokens.py` in `tests/telemetry`.
