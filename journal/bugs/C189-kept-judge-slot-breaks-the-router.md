# C189: a grade from a kept slot made a stopping router divide by zero

**Found by** a developer (a model), in `keelhaul chaos stories leaders` with seed 880202. No release had it.

**How it showed.** Stopping machines logged `ZeroDivisionError` and replaced their routers. One live chat's step was closed and run again elsewhere, so the chat got `stream_superseded` in a planned stop.

**Cause.** Since W215 a judge counts as usable while one of its slots is kept, although the router holds none. After a poor grade the planner asked for that judge's price, which is defined only for a model with slots.

**Fix.** Such a judge has no price, like any model whose slots are elsewhere. No other caller quotes a model without slots.

**Test.** `test_a_poor_grade_from_a_kept_slot_is_weighed_against_models_that_have_moved`.
