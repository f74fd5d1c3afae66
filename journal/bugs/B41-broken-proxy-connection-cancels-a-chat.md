# B41: a broken connection between nginx and a live node cancelled a chat

**Found by** the independent tester of the fixes to requests (a model).

**How it showed.** The caller still waited, and got 502 `cancelled`.

**Cause.** nginx passes on a hang-up by closing that very connection, so the node took the break for one. nginx's
repeat then found the job cancelled. 0.4.0 cancelled it too.

**Fix.** Only the repeat tells the two apart, and it may go to any node. So it tells the job's leader that it
waits, by the subscription that carries drafts, which is already renewed through fail-overs. The first node waits 2
s, and then cancels only if nobody waits. A stopping node stays for that.

**Test.** `test_a_broken_connection_to_a_live_node_fails_no_chat` and
`test_a_chat_lasts_as_long_as_a_repeat_at_another_node_waits_for_it` in `tests/contract/operations/test_behind_nginx.py`.
Both failed before the fix.

**Cost.** Behind a proxy, a real hang-up cancels 2 s later, or up to 5 s after a repeat. A repeat that takes over 2
s to reach the leader still finds the job cancelled.
No fix can lift that, since until the repeat comes, nothing tells it from a real hang-up.

**Tried.** At first this was held to have no fix. By reasoning only: the repeat could start a second job, but that
would undo a real cancel, and a chat is one job. A claim that never lapses would keep a job running after its
second node died.

**Since.** The independent tester of these fixes (a model) broke the connections twice and then paused the leader,
and 30 of 30 chats were cancelled. The first repeat went on sending its cancel, and the new leader knew of no claim.
A repeat now gives up after six tries, and a new leader holds such a cancel until every watcher has had 4 s to
subscribe. `test_a_new_leader_lets_a_chats_repeat_speak_before_it_cancels` failed before that. That tester also showed
a cost, which was B52.
