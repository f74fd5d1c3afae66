# K45: live chats fail when the node that runs them is killed (open)

**Found by** a reader (a model) of [the figures for 0.6.0](../performance-of-0.6.0.md), where killing five nodes failed 219 to 327 jobs a run.

**How it shows.** Of three real nodes, a follower streamed 18 chats, and the leader was killed. All 18 ended in `stream_superseded`. Killing a follower instead broke none, in one run.
The run of twelve nodes was not repeated, so we have not shown that all its failures were of this kind.

**Cause.** Live text is sent before it is committed. The step runs again from its start, and the model writes other text. `docs/api.md` says so.

**Why it is open.** A step now [goes on from its text](../continuing.md), also [after reasoning](../continuing-after-reasoning.md). On servers that can continue, [none of 132 chats broke](../../benchmarks/live-streams.md) when a node was killed. That leaves steps with a format, servers that cannot continue, such as the test's, and several deaths at once.

**Test.** `test_live_chats_outlast_the_death_of_a_node_that_their_callers_do_not_use` is an expected failure.
