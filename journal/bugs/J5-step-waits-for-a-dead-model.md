# J5: a step waited for a model that was down, beside one that fitted

**Found by** the first independent review of routing (a model).

**How it showed.** It timed out.

**Cause.** The choice was narrowed by room or by a trial first, and only then by health.

**Fix.** If none of the preferred models works, one with room for the usual output is used.

**Test.** `test_a_step_takes_a_model_that_works_when_the_one_that_suits_it_is_down` in
`tests/routing/attempts/test_stranded_steps.py`.

**Cost.** A trial's report includes such steps.
