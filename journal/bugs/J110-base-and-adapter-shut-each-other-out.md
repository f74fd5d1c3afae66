# J110: a base and its adapter shut each other out

**Found by** the independent tester of the last fixes (a model).

**How it showed.** A server listed its base as `large`, but answered as `org/large-v1`. Whichever of the base and its adapter was asked first worked, and each job of the other failed. No release had this.

**Cause.** W165's fix noted the list's id in the same entry as the replies' id.

**Fix.** The list has an entry of its own, in the same table and format. Comparing lists only with lists was rejected, since it misses a swap between a reply of the base and the adapter's first. So the base's first reply notes the list too, and a first list that has neither the id asked for nor that of earlier replies needs consent.

**Test.** `tests/backends/test_sound_replies_are_kept.py` and `tests/routing/test_model_ids.py`.

**Cost.** One more entry for each server that has adapters.
