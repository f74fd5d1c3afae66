# W168: a strict schema's keywords from another draft were passed over

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** Outputs that broke `dependencies`, or `prefixItems` under draft 7, were committed. So were Arabic digits for `[^\D]`. 0.6.0 did the same.

**Cause.** Only the keywords of the schema's own draft were looked at, and `\D` was translated only outside a class.

**Fix.** A strict schema is also checked by each keyword of drafts 7 to 2020-12 that its own draft lacks. `\D` is translated everywhere.

**Test.** `test_a_strict_schema_is_checked_in_full` in `tests/backends/test_replies_in_doubt.py`.

**Cost.** None.
