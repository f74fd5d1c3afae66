# S69: one tenant's overdrawn replies left the others no share

**Found by** a tester or developer of 0.5.0 (a model), as a lead.

**How it showed.** Only at the limit itself. While one tenant's replies to changes were past it, another could have just
one large reply under way.

**Cause.** What was overdrawn counted against every tenant's share of what is free.

**Fix.** It counts only against the tenant that overdrew.

**Test.** `test_what_one_tenant_has_overdrawn_takes_nothing_from_anothers_share` in `tests/api/test_shared_limits.py`
failed before the fix.

**Cost.** Unread replies can reach three times their limit of 128 MiB, where it was twice, if one tenant has overdrawn
all it can and others fill their shares.
