# S41: one tenant's slow schema checks held every slot

**Found by** the independent tester of the fixes to routing (a model).

**How it showed.** Sixteen jobs with an exponential schema and a 2 MB description held all 16 slots, and
another tenant's job timed out after 20 s beside an idle server.

**Cause.** The first fix of S2 gave a check 20 µs for each character of the schema too, so padding bought 40
s. A step keeps its slot until its output is judged.

**Fix.** A schema's length buys 1 µs a character, which is the time to read it. A slot then comes free within
about 4 s at the largest body, and goes to the tenant that has had least.

**Test.** `test_a_check_keeps_to_its_budget_off_the_event_loop[padded]` in
`tests/backends/test_schema_checks.py`.

**Cost.** None for an honest schema of 3 MB, which the test beside it checks.

Freeing every slot as its stream ends was not chosen. The bound on a tenant's waiting checks would then also act on quick
ones, in every burst.

**The router's half.** Slots then came free, but the other tenant's job still timed out. The failures had marked
the only server as failing, and each freed slot went at once to the same tenant's retry, as a test of the server.
Such a slot now goes first to a waiting step whose tenant has not failed there, and may stand idle for a tick
until that step takes it. `test_one_tenants_slow_failures_do_not_keep_a_failing_server_from_another` in
`tests/routing/attempts/test_stranded_steps.py` shows it, and so does the last test in
`tests/contract/operations/test_jobs_beside_trouble.py`.

**The rest.** An output of 900 KB still bought its check 18 s, with its slot held. An output that has waited 2 to 3 s for
its check now gives up its slot, and the wait is not learned as the model's time. A tenant may have one such output for each slot (at least 16).
Past that its steps with a format wait, and once as many wait, its jobs with a format get `busy`. A check that reaches no verdict is no
longer a strike against the server. `tests/routing/attempts/test_slow_checks.py` shows each part, and failed before; so did the finder's case in
`tests/contract/operations/test_jobs_beside_trouble.py`. A tenant can now hold about twice as many outputs in memory as there are slots.

At first an output that was only being scored gave up its slot too, and a later tester got a false `busy` beside a scorer that took 7 s.
The check now has its own flag (`test_an_output_that_is_only_being_scored_keeps_its_slot`, which failed before).
