# B87: `check` passed dates and `nan` in a workflow's steps

**Found by** an independent tester (a model), in a `for_each`'s `items`.

**Cause.** TOML has values that JSON lacks, and free-form fields were not checked for them.

**Fix.** The walk that refuses wide numbers also refuses dates, times, `nan` and `inf` anywhere in a step, so in `sampling`, `tools` and `response_format` too.

**Test.** The cases with `FOR_EACH` in `tests/config/test_load_config.py`.
