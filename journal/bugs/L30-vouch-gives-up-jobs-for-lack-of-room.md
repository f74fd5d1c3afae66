# L30: `--vouch` gave up readable jobs for lack of room

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** A lone node on a half-full disk lost 20 of 400 jobs, with only `progress` damaged. This came with the
fix of L14.

**Cause.** Errors in writing the new archive were passed over like errors in reading the old one, and the gap was then
closed.

**Fix.** Only damage is passed over. For lack of room the start waits, and goes on from where it was.

**Test.** `test_a_vouched_node_with_no_room_to_copy_its_damaged_archive_gives_up_no_job` in
`tests/disk/test_small_disk.py`.

**Cost.** Such a node needs room for a second archive.
