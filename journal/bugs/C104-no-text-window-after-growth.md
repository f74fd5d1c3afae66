# C104: after a repartition, a flood of text never got `busy`

**Found by** an independent tester of the request path (a model).

**How it showed.** On narrow links, a cluster that had grown to two partitions gave 1,782 errors and no `busy`.

**Cause.** The window lets repeats pass. It asked whether the key was taken without naming a generation, and after a growth the answer for generation 0 is always yes.

**Fix.** It names the job's generation, and that argument has no default.

**Tests.** `tests/gateway/test_text_window_after_growth.py`.
