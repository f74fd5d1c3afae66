# C194: on full disks every node failed `/readyz?ignore=room`

**Found by** the independent tester of the operator's tools (a model). It is [C111](C111-readiness-on-full-disks.md) in another form.

**How it showed.** Something else filled all three disks while 10 MB of jobs were running. Once those ended, each node answered 503, "The archive cannot be written", and the chart's Service had no endpoint. Asked directly, each still read and deleted jobs.

**Cause.** Only the measurement of free space counted as a full disk. A write to the archive or of a checkpoint that lacked room counted as a failing disk, and that cause came first.

**Fix.** Those two now report a full disk, and the node's log keeps the system's error. Wherever causes are combined, `gravest` puts a full disk last, so that it cannot hide a write that hangs or fails. A node that cannot append to its log stays unready, since it can save no deletion.

**Tests.** `test_a_node_whose_archive_has_no_room_passes_the_probe_that_ignores_room` and `test_a_lack_of_room_hides_no_other_trouble`. The tests of a failed checkpoint and of a failed expiry now try both a full disk and an I/O error.
