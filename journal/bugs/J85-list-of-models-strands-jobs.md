# J85: a large or slow list of models kept a sound server from every step

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** With a list of 7 MB, or one that took 3 s, the only server stayed `down` and the job timed out.

**Cause.** A probe failed past 4 MiB. And an executor with no working server sends probes of its own each second. The router took their time-outs for instant refusals of its own probe, and so put off the test step for ever.

**Fix.** The status of a long list decides, and the rest is not read. The router hears of a failed probe only if it sent it.

**Test.** `tests/routing/test_listing_strands_jobs.py`.
