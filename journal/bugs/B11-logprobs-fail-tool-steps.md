# B11: with `quality = "logprobs"`, steps with tools failed on llama.cpp

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** The job failed as `rejected`, for a field that keelhaul had added.

**Cause.** llama.cpp refuses logprobs in a stream with tools, and no dialect left them out.

**Fix.** The request is sent again without them. Dialects are kept apart for steps with tools, so other steps
keep their score.

**Test.** `test_logprobs_that_a_server_refuses_beside_tools_cost_only_that_score` in
`tests/backends/test_requests_sent.py`.

**Cost.** Those steps have no score.
