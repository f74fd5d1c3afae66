# J128: one job's bad items took a paid model out of service

**Found by** an independent tester (a model).

**How it showed.** One good item and three bad ones made the only server `failing`, and a sound job timed out.

**Cause.** Since the fix of J78, each item was a witness once any had an answer, even from that same server.

**Fix.** Items count apart only against a server that has not answered the job, while another of its model has.

**Tests.** `tests/routing/test_sound_jobs_are_not_blamed.py`, and `test_a_jobs_bad_items_leave_the_server_that_answered_it_in_service` in `tests/routing/attempts/test_sound_steps_find_servers.py`.
