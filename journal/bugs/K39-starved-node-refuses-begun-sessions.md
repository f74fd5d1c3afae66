# K39: a starved node refuses begun sessions while it admits new ones

**Found by** the developer who fixed J76 (a model), in a flood of three real nodes on one core.

**How it shows.** An intake with turns of 0.2 s gets 100 calls of begun sessions, and then 100 new sessions. It admits 7 of the new ones, and refuses 78 of the others. That is on a scripted clock. The flood was not repeated.

**Cause.** Begun and new sessions are two senders, each with a fair share of a starved process's window of 16. Neither goes first.

**Fix.** Once a starved process has held up a call of a begun session, it sends no new work of that tenant for 2 s. Repeats still pass. So do other tenants' jobs, or one tenant's sessions could shut everyone out.

**Tests.** `test_a_starved_process_refuses_new_sessions_before_calls_of_begun_ones`, and the test after it for the other side.
