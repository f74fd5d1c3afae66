# W135: outputs that broke a strict schema were committed

**Found by** the independent tester of admitted faults (a model).

**How it showed.** "banana" passed as a date, as an integer behind `$dynamicRef`, and as Greek.

**Cause.** Those keywords passed in doubt.

**Fix.** Dynamic references are followed. In a strict schema, `jsonschema-rs` checks formats and the patterns that Python cannot read, and any doubt that is left makes the output no answer. Only single keywords go to that library, so that our readings of `multipleOf`, `\w` and older drafts stay.

**Test.** `tests/backends/test_unchecked_schemas.py` and `tests/backends/test_replies_in_doubt.py`.

**Cost.** A native dependency, loaded only in the checking processes. A malformed strict schema fails its job, and gets no 422.
