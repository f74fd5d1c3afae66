# W16: an open job that was on time counted as late

**Found by** the first independent review of the edges (a model).

**How it showed.** Reports called it late after a bare close, and `keelhaul get` after any pause.

**Cause.** Four places worked it out, in three ways.

**Fix.** `jobs/lateness.py` does, counting from any append. A job that ended late has `late_s`, which `get` and the
dashboard show. The leader's counter follows the same rule.

**Test.** `test_a_deadline_counts_afresh_from_any_append_wherever_it_is_shown` in
`tests/contract/jobs/test_reports_and_verdicts.py`.

**Cost.** A new field.

**What failed.** At first every job had the field, so a job read after an upgrade no longer equalled the one read
before.
