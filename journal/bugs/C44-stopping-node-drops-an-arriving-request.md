# C44: a stopping node closed an arriving request with no reply

**Found by** two testers who checked the promises on the fixed code (models), as a lead, and the independent tester
of the core (a model).

**How it showed.** Requests that came as a node stopped listening were held for 3 s and closed, so their callers
could not know that nothing was done. So was an upload of 2 s that began with the stop.

**Cause.** aiohttp drops all bytes once it shuts down, so a body that was on its way never arrived. A connection
that was just accepted, or still in the kernel's queue, was closed at once.

**Fix.** The node waits for the uploads of its first second of stopping, as it does for chats. It then accepts what
is queued, and gives arriving requests 0.5 s. A body that is still not whole gets 503.

**Test.** `test_a_request_that_is_arriving_as_the_node_stops_is_answered` and
`test_a_stop_waits_for_a_slow_upload`, which failed before the fix.

**Cost.** A stop may take 0.5 s longer, or up to 22 s beside a slow upload. A request that crosses the close of an
idle connection still gets no reply, as at any HTTP server.

**Tried.** The 503 alone did not pass the tester's script, since a client that is still sending meets the closed
connection first.

**Since.** A later tester's run on a starved core (a model) showed submits that still waited for their leader when
aiohttp cancelled them, 6 s into its shutdown, again with no reply. A change that is still under way after 4.5 s of that
now gets 504. `test_a_change_that_outlasts_the_stop_gets_a_504` failed before.
