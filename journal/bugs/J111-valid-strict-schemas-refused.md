# J111: some valid strict schemas were refused

**Found by** the independent tester of the last fixes (a model).

**How it showed.** A `$ref` to one of the standard's meta-schemas got 422. With `additionalItems` beside a boolean `items`, the job got 422 or lost each right output. No release had this.

**Cause.** J102's walk knew fewer schemas than the validator. W168's fix added the library's `additionalItems`, which raises beside a boolean.

**Fix.** The walk knows the meta-schemas, and does not enter them. `additionalItems` applies only beside a list, as the standard says.

**Test.** `tests/backends/test_sound_replies_are_kept.py`.

**Cost.** `jsonschema-specifications`, which `jsonschema` already needed, is now a direct dependency.
