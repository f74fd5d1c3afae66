# W9: one `format` turned off unrelated keywords

**Found by** the first independent review of the API (a model).

**How it showed.** An output that broke an `if` was committed once the schema had a date field elsewhere. One
malformed keyword, or `items` as a list, passed the whole output.

**Cause.** Unchecked keywords always pass, which is wrong under a negation, so any such keyword turned off
every negation.

**Fix.** A subschema fails, passes, or passes in doubt (`backends/schemas.py`). Only a doubt that would decide
a `not`, `if`, `oneOf` or `contains` makes it lenient. A malformed keyword is one more doubt.

**Test.** `tests/backends/test_schema_checks.py`, which also compares 400 seeded schemas with the library:
equal without patterns, and never stricter with them.

**Cost.** None measured.

The comparison caught a first version that left a doubt behind after a certain failure. One leniency remains:
`unevaluated*` passes if the schema has an `if` anywhere and an unchecked keyword met the value, since the
library's helper cannot be told of a doubt.
