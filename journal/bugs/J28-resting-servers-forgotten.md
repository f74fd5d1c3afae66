# J28: `throttled` and `degraded` were forgotten when slots moved

**Found by** the independent tester of the main job under stress (a model), by reading.

**How it showed.** On a virtual clock, the new holder sent requests at once to a server that had asked for 60 s of
quiet.

**Cause.** Only the router that held the slots knew.

**Fix.** Routers tell each other every second which servers rest, and a router that is given slots on one within 15
s takes the rest over.

**Test.** `test_a_server_is_still_left_alone_after_its_slots_have_moved` in `tests/executor/test_moving_jobs.py`,
which failed before.

**Cost.** A small message a second while a server rests. A rest that began in the last second before its holder crashed, or before a runner took its slots, is still
lost, and so is any if all processes restart.

**A runner that starts** got its slots before the next news, and sent its first steps to a resting server, as a later tester found. The leader now keeps each
router's last news for 2 s, and sends it to an executor that attaches before any slot. A holder also sends its news as it begins to stop, and as it attaches to a new leader.
`test_a_runner_that_starts_obeys_a_retry_after_that_a_node_was_sent` and the test after it failed before. An executor that attaches again to the same leader may learn
from one second's steps twice.
