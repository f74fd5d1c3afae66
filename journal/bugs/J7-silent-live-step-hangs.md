# J7: a live step that fell silent was never closed

**Found by** the first independent review of the backends (a model).

**How it showed.** The chat and its slot hung until `timeout_s`.

**Cause.** The oldest request stayed open for a second attempt's sake, which a live step cannot have.

**Fix.** It fails after 120 s of silence.

**Test.** `test_a_live_step_that_falls_silent_is_ended` in `tests/routing/attempts/test_stranded_steps.py`.

**Cost.** None that was seen.
