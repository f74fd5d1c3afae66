# J127: a step waited beside an idle, sound server

**Found by** an independent tester (a model).

**How it showed.** One server gave a single 500, the other was busy, and the job timed out.

**Cause.** Since the fix of J78 a step shunned a server until that had worked, and nothing else tried it.

**Fix.** The shun lapses after 5 s, which doubles with each failure. It does not lapse for the last two attempts, so a broken server still cannot use them up.

**Tests.** `tests/routing/test_sound_jobs_are_not_blamed.py`, and `test_a_step_beside_a_busy_server_tries_the_broken_one_but_keeps_attempts` in `tests/routing/attempts/test_sound_steps_find_servers.py`.

**Not chosen.** A server may pass a one-token control request and still fail every real one, so such requests would not protect the last attempts.
