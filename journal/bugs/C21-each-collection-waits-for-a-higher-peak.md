# C21: each full collection waited for a higher peak of memory

**Found by** the independent tester of the main job under stress (a model).

**How it showed.** Memory was a sawtooth whose every tooth was about 300 MiB higher than the last.

**Cause.** The next collection was due at the peak size plus 256 MiB, and the peak never falls.

**Fix.** It is due at 256 MiB above the least resident size since the last, and each hands free memory back
with `malloc_trim`. Otherwise new garbage would first fill what glibc had kept.

**Test.** `test_an_earlier_peak_does_not_put_off_the_next_full_scan` in `tests/runtime/test_garbage.py`.

**Cost.** The time of `malloc_trim` after each full collection, which was not measured.
