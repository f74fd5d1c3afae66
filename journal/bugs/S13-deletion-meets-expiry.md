# S13: a deletion missed a job that had expired meanwhile

**Found by** the first independent review of durability (a model).

**How it showed.** A node that had been away kept the deleted text until the rest of its file expired.

**Cause.** The expired row had left the key index before the deletion looked for it.

**Fix.** A deletion finds expired rows too, and the catalog keeps them while a gap may still hold their deletion.

**Test.** `test_a_deletion_erases_a_job_that_has_expired_meanwhile` in `tests/storage/test_erasing.py`.

**Cost.** The catalog is not purged while there is a gap.
