# J1: an executor that was cut off from some servers kept their slots

**Found by** the first independent review of execution (a model).

**How it showed.** Jobs for those servers timed out, while other machines could reach them. This was read in the
code, and then shown on a virtual clock.

**Cause.** A server that its holder called down was taken to be dead.

**Fix.** Each second the leader has another executor probe some such servers. A holder that goes on failing to
reach over a fifth of a model's servers which another reaches gets no slots, until it reaches them again.

**Test.** `test_a_runner_that_is_cut_off_from_one_model_leaves_its_slots_to_a_node` in
`tests/executor/test_moving_jobs.py`.

**Cost.** Up to 32 more probes a second while servers are down. It takes about 10 s to act, and a fifth or fewer
stay idle.
