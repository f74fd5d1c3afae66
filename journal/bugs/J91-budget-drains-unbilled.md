# J91: requests that cost little or nothing counted as their worst case

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** `spent` rose far past the bill if usage came in the finishing chunk with no `[DONE]`, or if a 429 came inside a 200 stream.

**Cause.** Usage was final only after closing events, and only an HTTP status showed a refusal.

**Fix.** Usage that comes with or after the finish is final once the HTTP body has ended properly. An error in the stream before any token counts as its code.

**Test.** `tests/contract/money/test_budget_drains_unbilled.py`.

**Cost.** None.
