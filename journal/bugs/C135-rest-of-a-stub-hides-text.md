# C135: what is left of a stub hides recovered text

**Found by** the independent tester of the fixes to recovery (a model).

**How it showed.** `recover` took five jobs' text from an older backup, and the bucket had lost their uploads. They answered 503 until `adopt-bucket` and `mend-bucket --give-up`, which kept them.

**Cause.** The stub stays for the rest of its range with the terms of all its keys, so each look-up asks the bucket for a later row.

**Fix.** A key gets another row only once its last is deleted or has expired, and deletions stay on the disk. So a look-up passes over a stub if the disk has a row of that key from the stub's own time, which is neither. The rest of a stub that can hold no row is no longer stored as one.

Taking the restored keys' terms out could have denied another job with the same short hash. Serving the local row whenever the upload is lost could have missed a later job of an expired key.

**Tests.** `tests/bucket/test_rest_of_a_stub_hides_text.py`, and `test_the_rest_of_a_stub_hides_no_text_and_no_later_job_of_its_key` in `tests/bucket/test_stubs.py`.
