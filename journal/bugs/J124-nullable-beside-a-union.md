# J124: a null argument was refused despite `nullable`

**Found by** the independent tester of the fixes to replies (a model).

**How it showed.** A tool had `{"allOf": [{"$ref": ...}], "nullable": true}`, as those made from OpenAPI 3.0 do. A call with null there failed as `unusable_output`.

**Cause.** The keyword excused only the `type` beside it. It was also missed within a branch of a union.

**Fix.** A schema with `nullable` takes null, wherever it stands.

**Test.** `tests/contract/backends/test_sound_replies_near_broken_ones.py`.
