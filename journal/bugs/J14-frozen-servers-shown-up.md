# J14: frozen servers were shown as up all through an outage

**Found by** the independent tester of the main job under stress (a model).

**How it showed.** 26 to 57 of 120 after 40 s, in a pool with several executors.

**Cause.** An executor stopped probing a server whose slots it had lost but still reported it, and the new holder
began by trusting it.

**Fix.** A server is probed while it runs a request. A new holder probes it at once, and reports `unknown` until it
answers.

**Test.** `test_a_server_is_not_shown_as_up_until_its_holder_has_heard_from_it` in
`tests/executor/test_moving_jobs.py`.

**Cost.** First probes go out together, so `test_probes_are_spread_in_time` now leaves out that round.
