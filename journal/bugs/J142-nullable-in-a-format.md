# J142: a `nullable` null failed in a format and in a strict tool

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** Null for `{"type": "string", "nullable": true}` gave `unusable_output`, though a loose tool took it.

**Cause.** Only the check of loose tools knew the keyword.

**Fix.** No keyword beside `nullable: true` refuses null. In a schema that uses it, null may also fit several branches of a `oneOf`, or a nullable branch beside a null one would have begun to fail.

**Test.** `tests/backends/test_unions_and_nullable.py`.
