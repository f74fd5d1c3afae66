# C193: lists that reached the bucket leaked memory, and kept removed files open

**Found by** the independent tester of the long run (a model). It may be a part of C102.

**How it showed.** After 930 lists a node had grown by 22 MiB, and held over six removed files. 0.6.0 grew by 25 MiB.

**Cause.** `DiskThread.run` wrapped each call in a closure over its future. A call's error, such as "this job is in the bucket", then led by its traceback back to that future, and the cycle held the whole search.

**Fix.** The closure refers to the future weakly. The tester's case then grew by 7 MiB on Python 3.11 and by 8 MiB on 3.15, and held no file. Without the fix it grew by 22 MiB on 3.15, and held nine.

**A wrong guess.** The test still failed on 3.15, which we took for a second cycle. There was none. A task holds the future that woke it until it next yields. The test relied on `close` to yield, but on 3.15 `asyncio.to_thread` returns without yielding if its call has already ended. In 1,000 tries the error outlived `close` only when the loop had not turned, and it never outlived one turn. The test now yields once, with the collector still off, and fails without the fix on both versions.

**Test.** `test_what_a_failed_disk_call_held_is_freed_without_a_collection`.
