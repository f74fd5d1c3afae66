# B180: a planned stop lost outputs that queued for a grade

**Found by** a tester (a model) who checked [W215's](W215-a-planned-stop-committed-poor-drafts.md) fixes. No release has it.

**How it showed.** 24 steps of 6 s ended during a stop, with grades of 0.5 s and a `drain_s` of 10. 14 to 18 of them ran twice, and as chats 15 to 17 got 504.

**The cause.** The judge's kept slot makes one grade at a time. An output's wait was bounded by its job's deadline, but not by the stop's end, so the process left with outputs still held.

**The fix.** A stopping process tells its routers at each tick when grades must end (`Router.end_grades_by`): 2 s before the drain does, and sooner where disks or links are slow.
Every output that is still held is then committed ungraded. A request that is cut short for this does not count against the judge.

A chat needs more. A low grade makes its step start again elsewhere, and the chat cannot follow if its node has left by then.
So its wait ends sooner, by 1.5 times the predicted time of two attempts and a grade. With 40 chats of 3 s, a third of them graded "No", 21 broke before the fix and none after.
A router that keeps a slot without stopping cannot know whether a chat's node is. It puts no chat in a queue that should take over `quality_timeout_s`.

| Other option | Why not |
|---|---|
| Undo the kept slot | Every output of a stop would go ungraded again. |
| Let an output go at once if its grade is predicted to come too late | Tried. After short prompts the router predicted 4 s for grades of 0.2 s, and graded 1 output of 4 with time for all. |

**The cost.** A stop with a long queue takes nearly all of `drain_s`: 24 s of 26, to grade 18 outputs of 24 at 1 s each. With the default `drain_s`, a chat whose step takes over 5 s or so is not graded in a stop.

**What remains** is listed under W215.

**A wrong lead.** The first cluster test passed without the fix, because its judge's pause was an `int`, which the scripted server does not take for seconds.

**The tests** are `test_a_stop_loses_no_output_that_it_has_no_time_to_grade` and the last four of `tests/routing/quality_signals/test_last_grades.py`.
