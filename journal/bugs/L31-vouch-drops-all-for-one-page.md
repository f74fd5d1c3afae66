# L31: `--vouch` gave up every archived job for one page that held none

**Found by** the independent tester of 0.5.0's fixes to storage (a model).

**How it showed.** With a bit flipped in the catalog's `state` or `shards` page, 40 of 40 jobs gave 404. This came with
the fix of L14, though 0.4.0 kept none either.

**Cause.** The copying read those pages, which it does not need.

**Fix.** It goes on without them.

**Test.** `test_a_lone_node_keeps_every_row_if_the_damaged_page_holds_none` in `tests/disk/test_salvage.py`.

**Cost.** None measured.
