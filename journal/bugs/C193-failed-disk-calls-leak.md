# C193: lists that reached the bucket leaked memory, and kept removed files open

**Found by** the independent tester of the long run (a model). It may be a part of C102.

**How it showed.** After 930 lists a node had grown by 22 MiB, and held over six removed files. 0.6.0 grew by 25 MiB.

**Cause.** `DiskThread.run` wrapped each call in a closure over its future. A call's error, such as "this job is in the bucket", then led by its traceback back to that future, and the cycle held the whole search.

**Fix.** The closure refers to the future weakly. With an earlier form of that fix, the tester's case grew by 9 MiB, and held no file.

**Still open.** On Python 3.15 the test failed with that earlier form, for a cause that we did not find. It may fail from 3.12 on, and must pass on 3.11.

**Test.** `test_what_a_failed_disk_call_held_is_freed_without_a_collection`.
