# W9: a valid nested answer ran out of time

**Found by** the first independent review of the model backends (a model).

**How it showed.** A 400-character expression tree under a recursive `anyOf` failed with `unusable_output`.

**Cause.** The library gathers every error of every branch, which is exponential in the depth.

**Fix.** A branch stops at its first error, and verdicts are remembered for each subschema and value. Stopping
early is not enough when the member that tells the branches apart comes last. `enum` is a set, since a list of
1,000 choices also ran out of time on a long valid answer.

**Test.** `test_a_deep_expression_tree_is_checked_in_time` and
`test_a_long_list_of_choices_is_checked_in_time` in `tests/backends/test_schema_checks.py`.

**Cost.** Memory for the verdicts, within the limit of S2.
