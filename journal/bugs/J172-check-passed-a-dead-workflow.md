# J172: `keelhaul check` passed a workflow that the upgrade stopped

**Found by** the independent tester of upgrades (a model). It came with the full checking of strict schemas.

**How it showed.** A workflow's strict schema had `minLength = "1"`. 0.6.0 ran it. The new `check --offline` called the file valid, and after the upgrade each of its chats got 422.

**Cause.** Only the API judged strict schemas.

**Fix.** `check` judges each workflow with the API's own code, and the upgrade's runbook runs it before a node is switched.
A start, reload or `apply` still takes such a file, since one workflow must not keep a node down or a key valid. Its chats get a 422 that names the cause.

**Test.** `tests/backends/test_checking_a_workflows_schemas.py`.
