# W4: nginx said that nothing was created, when a job existed

**Found by** the first independent review of the operator's tools (a model).

**How it showed.** 14 of 41 jobs that were refused as `unavailable` ran.

**Cause.** nginx repeated a submit after its node had died with it, and passed on the next node's 503.

**Fix.** nginx moves on by itself only after a 503. After another failure it goes to a new location, and sends
`Keelhaul-In-Doubt` if any bytes had gone out. A node then turns a refusal into a 504. `Keelhaul-Request-Id`
lets a repeat find the job of a keyless submit or chat, while the chat is still cancelled when its caller
hangs up.

**Test.** `test_a_job_that_was_refused_as_unavailable_does_not_exist` in
`tests/contract/operations/test_behind_nginx.py`, with its neighbours.

**Cost.** A longer file, which needs nodes of this release. After eight nodes in a row have failed to connect,
a refusal is given as a 504 without need.

**Tried.** The design passed each 503 on in every round. By reading, with one node dead and the rest busy,
each round then ends at the dead one, up to nginx's limit of ten and a 500. So the third and later rounds take
the first answer. Judging the doubt from the last reply cannot be done, since nginx drops the body of a reply
that it intercepts.
