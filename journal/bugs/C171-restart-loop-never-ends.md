# C171: after a bad change and a rollback, the manual's loop never brought the broken pod back

**Found by** the independent tester of the fixes to membership (a model). It came with the fix of C109.

**How it showed.** `kh-1` could not start on a mistyped image. After `helm rollback`, the loop asked to evict `kh-0` for ever.

**Cause.** The loop went by number. The budget refuses `kh-0` while `kh-1` is down, and only an eviction gives `kh-1` the former image.

**Fix.** A pod that is refused goes to the back of the queue. We did not evict all at once in the background, since those shells would outlive an interrupt.

**Test.** `test_the_manuals_loop_brings_back_a_pod_that_a_bad_change_left_down`, which runs the loop as the manual has it.
