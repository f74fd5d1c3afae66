# B90: a new tenant was set apart because a model had become worse

**Found by** running an existing test with other seeds. It failed with two of four.

**Cause.** The tenant's scores were compared with all others in the window, most of which came before the model fell. So they seemed unusual, and it got scales of its own, on which poor scores were normal.

**Fix.** They are compared only with scores that came within 15 places of one of its own.

**Test.** `test_a_model_that_gets_worse_sets_no_tenant_apart`, in `tests/routing/quality_signals/test_tenants_apart.py`, now also has a seed that failed.
