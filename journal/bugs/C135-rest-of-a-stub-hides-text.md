# C135: what is left of a stub hides recovered text

**Found by** the independent tester of the fixes to recovery (a model).

**How it showed.** `recover` took five jobs' text from an older backup, and the bucket had lost their uploads. They answered 503 until `adopt-bucket` and `mend-bucket --give-up`, which kept them.

**Cause.** The stub stays for the rest of its range with the terms of all its keys, so each look-up asks the bucket for a later row.

**Open.** Two fixes were thought through, and not built. Taking the restored keys' terms out could deny another job with the same short hash. Serving the local row when the upload is lost could miss a later job of a key whose first had expired. Either would trade a 503 for a wrong answer.

**Test.** `tests/bucket/test_rest_of_a_stub_hides_text.py`.
