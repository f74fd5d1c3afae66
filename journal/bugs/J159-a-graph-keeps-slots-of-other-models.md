# J159: after a runner joined, half of a model that a graph never used stood idle

**Found by** an independent tester (a model). The fixes of J82 and J145 had caused it.

**How it showed.** Beside a `for_each` job on `small`, `large` never had more than 8 requests on its 16 slots. Jobs of 2 s took a median of 15.3 s.

**Cause.** An executor that is leaving had one weight for all models, which left it up to half of each.

**Fix.** It has a weight for each model, and the holders may take whatever its steps leave idle. It keeps one slot of each model, so its graphs move if the holders need that one too. The median is 2.2 s again.

**Limit.** Jobs that come within 1 s of the runner's joining still count for every model, and may make the graph move (J82).

**Option that was not built.** Moving the graph whenever the holders need over half of a model would stall it (J82) with no need.

**Test.** `test_a_graph_leaves_idle_no_slots_of_a_model_that_it_does_not_use` in `tests/executor/test_moving_jobs.py`.
