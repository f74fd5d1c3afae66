# S100: one tenant's bad requests took a paid model from all

**Found by** an independent tester (a model).

**How it showed.** After three damaged photos, another tenant's jobs timed out unsent.

**Cause.** The growing pause between a paid server's trials was shared, and the bad jobs used each trial.

**Fix.** Each tenant has its own pauses. From the third that fails a trial, a shared pause doubles with each further one, so an outage still costs little.

**Tests.** `tests/contract/money/test_tenant_takes_paid_model.py`.

**Limit.** A tenant's own sound jobs still share its pauses.
