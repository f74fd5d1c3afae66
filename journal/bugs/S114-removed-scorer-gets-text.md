# S114: a scorer got text after `apply` had ruled it out

**Found by** an independent tester of the fix of [S77](S77-side-request-sends-the-next-step.md) (a model).

**How it showed.** While a step ran, its model's `quality_url` was removed, or the model was taken from its tenant. Over 6 s later, the scorer was sent the prompt and the output.

**Cause.** The check before each write covered only requests to model servers.

**Fix.** The same check precedes scoring. If it fails, the output is kept and has no score. Requests that count a prompt's tokens need none, since they go with the same key to the server that has just run that prompt.

**Test.** `tests/executor/test_removed_scorer_gets_text.py`.
