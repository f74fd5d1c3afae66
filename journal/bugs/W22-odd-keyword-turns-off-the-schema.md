# W22: one odd keyword turned off the whole schema

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** A schema from Pydantic 1, with a tuple as a list in `items`, let any output pass. So did
`"type": "list"` and a dangling `$ref`.

**Cause.** Any exception in the validator counted as a valid output.

**Fix.** An exception leaves only its own keyword unchecked, and a list in `items` is read as a tuple. This
came with the fix of W9.

**Test.** `test_each_keyword_is_judged_by_itself` in `tests/backends/test_schema_checks.py`.

**Cost.** None.
