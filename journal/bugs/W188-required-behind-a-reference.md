# W188: a call that lacked a required member passed behind some `$ref`s

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** Pointers with an array index or an escape hid the requirement. A `#anchor` was taken for the root, so a sound call got 502.

**Cause.** The reference was only split at slashes.

**Fix.** `backends/references.py` resolves pointers, anchors and `$id`s, within the check's budget of steps. A schema that passes the budget goes to a schema process, as before. The `referencing` library was not used, since its search for an anchor cannot be bounded on the event loop.

**Test.** `tests/backends/test_required_behind_a_reference.py`.

**Cost.** One walk of a called tool's schema for each reply, if the check meets a `$ref`.
