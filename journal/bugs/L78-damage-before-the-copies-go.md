# L78: nodes dropped sound copies after an object was damaged

**Found by** reading the project's own caveats, and then shown by an independent tester (a model).

**How it showed.** One bit of a part was flipped while three nodes had the job. All dropped it.

**Cause.** Only sizes and row numbers were compared.

**Fix.** A row leaves a disk only if it has just been read from the bucket, passed its check, and has the same key hash. A leader that finds damage remakes the upload, and a follower raises an alert. Each node thus downloads each job once. Comparing ETags would be free, but damage on the server's disk does not change them.

**Tests.** `tests/bucket/test_damage_before_the_copies_go.py`, `tests/bucket/test_only_copy.py`.
