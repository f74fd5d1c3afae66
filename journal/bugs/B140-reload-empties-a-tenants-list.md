# B140: a reload took a tenant's only model

**Found by** the independent tester of the fixes to settings (a model), before any release had it.

**How it showed.** A model got new weights and one more server, and its tenant's jobs got 422.

**Cause.** The model got a new id. The old one's removal was committed, and the new one's place in the list was left out.

**Fix.** That edit of the models waits for `apply` as a whole, with an alert.

**Tests.** `tests/contract/settings/test_reload_empties_a_tenants_list.py`.
