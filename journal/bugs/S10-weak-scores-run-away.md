# S10: one tenant's high scores ruined the strong model's standing

**Found by** the first independent review of routing (a model).

**How it showed.** With `logprobs`, other tenants got only the weak model, also after a restart.

**Cause.** No chance of being right explains scores that are always high, so that tenant's words gained weight
without end. The anchor took it out of the model's shared weight.

**Fix.** A weak score is read against its tenant's mean rank on that model. In the finder's test the share on
`large` then stayed at 100%.

**Test.** `test_a_weak_score_that_favours_one_tenant_does_not_condemn_the_others` in
`tests/routing/quality_signals/test_tenants_apart.py`.

**Cost.** See W11's table. A score that is trusted is not treated so, since a tenant's jobs may truly be hard, and
its ranks are still shared.
