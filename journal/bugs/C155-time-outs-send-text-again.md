# C155: jobs that timed out together sent all their text again

**Found by** an independent tester of the core (a model).

**How it showed.** When 1,500 jobs of 27 KB timed out on links of 20 Mbit/s, 160 of another tenant's 230 submits got 503.

**Cause.** The entry that ends a job carries the whole job, repacked, and nothing counted that. Cancels, closes and last steps do the same.

**Fix.** `Leadership.propose`, which every entry passes, leaves the repacked job out while 1 MiB of them is uncommitted. Nodes already archived the plain records when they missed it.

**Tests.** `tests/gateway/test_floods_on_links.py` and `tests/leader/test_room_on_links.py`.

**Cost.** Jobs that end in such a burst take more room in the archive.
