# B93: a stale file raised a budget, or lifted a tenant's list of models

**Found by** the independent tester (a model), before any release had these limits.

**How it showed.** `apply` confined a tenant to one model. Someone then changed only its `weight` in a node's older file, and reloaded. The forbidden model got 28 of its requests in 7 s.
A budget or a price went back in the same way, and also when an older file replaced the current one.

**Cause.** A reload committed the whole of an entry that had changed.

**Fix.** Of a model or a tenant, it commits only the changed fields. The settings also remember replaced budgets and prices, as they do removed keys, and only `apply` returns to one that spends more.
Letting only `apply` raise a budget would be simpler, but a cluster that is run with `--watch-config` could then never raise one.

A file that had a tenant's `models` and no longer has them still lifts the limit, since that is how one asks for it.

**Tests.** `test_an_edit_in_a_stale_file_lifts_no_limit_of_the_same_entry` and the two after it in `tests/settings/test_changes.py`.
