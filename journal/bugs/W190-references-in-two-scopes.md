# W190: a schema's verdict was taken from another scope

**Found by** the independent tester of clients and connectors (a model), by reading. It was then reproduced.

**How it showed.** With `{"$ref": "#"}` under two `$id`s, or one `$dynamicRef` reached in two ways, an output that broke the schema passed, and a sound one was refused.

**Cause.** Verdicts were remembered by the identity of the reference's string. Python has only one `"#"`, and a dynamic reference's target depends on the way to it.

**Fix.** They are remembered by the schema that holds the reference and, if there are dynamic anchors, by the dynamic scope.

**Test.** `tests/backends/test_references_in_two_scopes.py`.

**Cost.** None.
