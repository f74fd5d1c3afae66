# W95: the schema check refused two kinds of sound output

**Found by** the independent tester of the clients and connectors (a model), as leads.

**How it showed.** `100000000000000000000` broke `enum: [1e20]`, and `pattern` was enforced below a property
named `enum` that had its own `$schema`.

**Cause.** Large whole floats were not read as integers, and a property's name was taken for a keyword.

**Fix.** Every whole number is an integer, in decimal, and the names of properties and definitions are passed
over.

**Test.** Three cases of `test_each_keyword_is_judged_by_itself` in `tests/backends/test_schema_checks.py`,
which failed before.

**Cost.** None.
