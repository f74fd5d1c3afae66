# C51: a vouch in a passing error filled a half-full disk for good

**Found by** the independent tester of the operator's tools and stored state (a model).

**How it showed.** One page of the catalog gave a read error. After `--vouch` no byte was free, and the node never
served again.

**Cause.** The readable rows were copied with no look at the room, and an archive is put back only by a node that runs.

**Fix.** No copy is begun that cannot fit, if the old archive may yet be put back. Its jobs stay missing until then.

**Test.** `test_a_vouch_begins_no_copy_that_cannot_fit_of_an_archive_that_may_be_put_back` in
`tests/disk/test_salvage.py`, and the tester's script.

**What failed.** Two partitions each counted on all the free room, as
the independent tester of the last fixes to storage (a model) found. Each now has its share, beyond the reserve.

**Cost.** While the error lasts on such a disk, the readable jobs give 503 too.
