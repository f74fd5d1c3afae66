# S10: one tenant's labels took the strong model from all

**Found by** the first independent review of routing (a model).

**How it showed.** 60 labels moved another tenant from 12 of 12 steps on `large` to none, also after a restart.

**Cause.** Labels taught the weights that all tenants share.

**Fix.** They teach the tenant's own weights for models, kinds, workflows, words and stakes. They may move a
model's assumed error rate only by the tenant's share of its scores.

**Test.** `test_labels_reroute_only_their_own_tenant` in `tests/routing/quality_signals/test_tenants_apart.py`.

**Cost.** Tenants no longer gain from each other's labels: about half a point of misses in the `labelled` case (see
W11's table), which is near the noise. Labels still changed how far scores are trusted, for everybody, until S42.

**What failed.** With labels kept from the error rate altogether, or moving it for all models alike, a score's
measured worth ran to its limit in most seeds.
