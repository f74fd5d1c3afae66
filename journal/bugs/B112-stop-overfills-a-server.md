# B112: in a planned stop, a server gets more requests than its slots (open)

**Found by** the tester of steps. The lender's case was the known issue K43.

**Not fixed.** Both cases take two partitions. Neither idea below has been built, and the causes are not confirmed.

| How it shows | Likely cause | Idea |
|---|---|---|
| A server with one slot gets more requests while a stopping machine's request runs | An executor's overstays leave out the requests of its process's other executors on a shared slot | Report those too |
| A server with 16 slots runs more than 16 requests after the lender's leader stops | The new leader hands out lent slots before the borrower's next plea | Leave unclaimed or occupied slots alone for about 1 s, which would delay steps after each such fail-over |

**The tests,** expected to fail, are `tests/executor/test_stop_uses_a_shared_slot_twice.py` and `tests/executor/test_lent_slots_used_twice.py`.
