# W9: 19.99 was no multiple of 0.01

**Found by** the first independent reviews of the API and of the model backends (models).

**How it showed.** Every attempt with that right answer was refused, and the job failed with
`unusable_output`.

**Cause.** The library divides binary floats.

**Fix.** `multipleOf` compares the shortest decimal forms as fractions. `1.0` and `1` are also one value to
`enum` and `uniqueItems`.

**Test.** `test_each_keyword_is_judged_by_itself` in `tests/backends/test_schema_checks.py`.

**Cost.** None measured.
