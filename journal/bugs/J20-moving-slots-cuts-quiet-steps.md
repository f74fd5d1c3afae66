# J20: a reload or a new runner cut live chats that had begun slowly

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** 6 of 6 streaming chats ended in `stream_superseded`, and silent steps started again. The fixes
of J1 and J7 had caused it.

**Cause.** A live request stayed marked as stalled once it streamed, and an executor without slots gave back every
stalled one. Half a second between two machines' reloads was enough to move the slots.

**Fix.** A stream is never given back, and a silent request only after 20 s, or 8 s once it has had text. A file
that falls behind the leader's has 6 s to catch up.

**Test.** `test_a_live_step_that_began_slowly_is_not_moved_with_its_slots` and the tests beside it in
`tests/executor/test_moving_jobs.py`.

**Cost.** A lost request on an executor without slots is made again later. A step that thinks unseen for over 20 s
still restarts if its slots move.
