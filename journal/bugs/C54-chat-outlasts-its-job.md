# C54: a chat, stream or wait stayed open long after its job had ended

**Found by** the independent tester of the core (a model). A later one showed it for waits at a full disk.

**How it showed.** A follower's links slowed to 3.2 s each way, and its chat ended in a 504 13 s after the job. At a
follower with a full disk, chats took 18 s, and a wait slept for all of its time.

**Cause.** Waiters left a replica only when it followed no leader. One that follows but has fallen behind hears of the
end late, and then tries to read as if through a fail-over. Since C37's fix a full follower drops entries and never
hears of it, so that half was a regression.

**Fix.** `gateway/falling_behind.py` gives up once a replica has been 6 s behind, at which no read can succeed, for 3
s. A start, a pause or an election restarts that count. A read that times out after the job's end is known is not
repeated. A node that drops entries passes reads and cancels on to another node, once, so its callers get their
answers.

**Test.** `tests/operations/test_chat_at_a_lagging_node.py`, which was an expected failure, and
`test_a_node_that_has_no_room_to_follow_still_answers_chats_and_waits` in `tests/disk/test_small_disk.py`. The case of
3.2 s and the full disk failed before the fix. The plan `full-restart` now passes with seed 21082 (one run).

**Cost.** A chat now fails after a lag of 9 s that no pause or election explains, where it might have outlasted 12 to
22 s. `Read` has a new field with a default.

**Tried.** Allowing only 2.5 s of further tries still gave 13.5 s. With the limit on lag alone, a link that slowed
gradually to 7 s one way gave 11.8 s. By reasoning only: answering from the node's own copy could serve a job over 5 s
after its deletion, and a limit of 5 s would fail every chat beside a leader with round trips of 2.7 s.

**What remained.** A node whose round trips stay just under 6 s hears of the end late, and then needs as long again to
read the job. With 4.6 s inward and 1 s outward a chat ended 12 s after its job, and in the plan `slow-links` (seed
41002) one stream took 10.8 s. `test_a_chat_ends_within_10_s_of_a_job_whose_end_is_heard_late` was expected to fail.

**Why it stayed open.** By reasoning only, there are two small changes. Taking a read index from 1.5 s earlier, as a fresh replica may, saves only that much.
Giving the read what is left of the 10 s turns the late answer of a completed job into an error. A full fix has another node send the end, which is a new mechanism.
A later tester (a model) saw six calls end 10 to 13 s late in two runs of that plan (seed 71010), on overfull cores.

**A race in the fix.** With an inward lag of 7 s, a stream ended after 10.4 to 11.0 s in 6 of 24 runs, and after 9.0 s in the rest. It was first taken for
what remains above, and marked as an expected failure. A trace showed another cause. A read times out when the replica is 6 s behind, and then asks whether
the replica was 6 s behind at its last tick, which may be 50 ms old. If not, it was repeated. That limit is now half a second lower, and the one for sending
waiters away is as it was. In 32 runs the slowest call then took 9.45 s. `tests/gateway/test_falling_behind.py` fails without the change.

**The second fix.** A wait that sees its job end now answers from its own copy, with no read index. We had thought that this could serve a deleted job for longer, but a read index is itself up to 6 s old when its answer comes.
So the copy must have been current within 6 s, and for a plain wait no more than 3 s before it began. A chat or stream has already had a current look at its job.
The test above is no longer marked, and `test_the_end_that_a_lagging_node_hears_of_needs_no_further_round_trip` covers waits and streams.
A chat that must read its request again, for earlier tool calls, still takes a read index for that.
