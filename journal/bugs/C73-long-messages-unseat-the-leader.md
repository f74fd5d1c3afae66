# C73: long messages from the followers unseated the leader

**Found by** the developer who fixed C72 (a model), while testing that fix.

**How it showed.** Both followers passed on a job of 3 MB at 8 Mbit/s. The leader stepped down after 1.2 s, and so did the next.

**Cause.** Their echoes waited behind those messages. The leader excused that only for a long message of its own.

**Fix.** It also excuses a follower from which one is arriving.

**Test.** `test_long_messages_from_both_followers_do_not_unseat_the_leader` in `tests/contract/consensus/test_slow_machines.py`, and
`test_long_messages_on_links_that_are_all_narrow_move_nothing` in the simulator. Both failed without the fix.

**Cost.** None.
