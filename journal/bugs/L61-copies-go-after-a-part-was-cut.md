# L61: nodes dropped their copies of a part that had been cut short

**Found by** a tester (a model). Never released.

**Cause.** An upload is read back when it is made, but copies go `local_s` later. At that time a node only counted its objects.

**Fix.** The parts' sizes must add up to what the log says. Bytes that change in place meanwhile are still not seen: every node would have to download all the text, and the same damage a minute later would lose it anyway.

**Test.** The case "a byte" of `test_a_copy_stays_unless_the_upload_matches_it` in `tests/bucket/test_stubs.py`.
