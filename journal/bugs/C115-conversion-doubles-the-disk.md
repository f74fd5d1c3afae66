# C115: with 256 unreadable jobs the conversion freed no file

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** 130 MiB became 260, with no line in the log.

**Cause.** It looked at no more than 256 lost rows, and kept every file if there might be more.

**Fix.** Each file is judged by its own rows, and the log names a job of each that must stay. The status does not show them.

**Test.** `tests/contract/disk/test_conversion_doubles_the_disk.py`.
