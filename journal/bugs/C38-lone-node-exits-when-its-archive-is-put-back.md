# C38: a lone node exited when its archive was put back

**Found by** the second independent tester of 0.5.0's fixes to storage and consensus (a model).

**How it showed.** It advised a restore, though every job was on its disk. This came with the fix of L32.

**Cause.** The archive that was put back was behind the log, which a lone node refuses without a vouch.

**Fix.** It goes on if a sound copy that was set aside has the missing rows.

**Test.** `test_it_needs_no_vouch_if_a_sound_copy_that_was_set_aside_has_what_is_missing` in
`tests/disk/test_lone_node_disk.py`, and the tester's script.

**Cost.** None measured.
