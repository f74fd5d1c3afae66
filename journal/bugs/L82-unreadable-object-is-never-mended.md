# L82: an object that was listed but unreadable was never mended

**Found by** the independent tester of the bucket (a model).

**How it showed.** SeaweedFS lost a volume, and answered 500 for its objects. One node had the job, yet `mend-bucket` failed.

**Cause.** Only a 404 or a failed check counted as a loss. Any other error ended the remaking, and held the patrol up.

**Fix.** Rows that cannot be read for any reason are taken from the nodes, and the index's version comes from the list. But none is given up unless the list and a read both miss its object, or two reads give the same damaged bytes. That also keeps a gateway's single 404 from costing a part.

**Tests.** `tests/bucket/test_unreadable_object_cannot_be_mended.py`, `tests/bucket/test_only_copy.py`.
