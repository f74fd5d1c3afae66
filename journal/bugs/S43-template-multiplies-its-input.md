# S43: small jobs whose prompts repeated their input stopped the cluster

**Found by** the independent tester of clients, connectors and tenants (a model).

**How it showed.** One tenant sent 128 jobs of 150 KB, each with 16,000 `{{input}}`. A node took 6 GB, the
lead changed six times, and 134 of another tenant's 138 jobs were refused or late.

**Cause.** Only a model's context bounded a filled-in prompt, at 128 characters a token since W31. It was
built on the event loop for each attempt, and counted toward no share.

**Fix.** A prompt may quote each text twice, and further copies may come to 1 MiB of JSON. The input is
checked at a submit or an append, and outputs as the step starts.

**Test.** `test_a_prompt_cannot_multiply_the_input` and `test_a_prompt_cannot_multiply_an_output` in
`tests/jobs/test_sizes.py`.

**Cost.** A new limit, at about 250,000 tokens of third and later copies.

Counting the copies toward the tenant's share was dropped. The size of an output is not known when its job is
accepted, and one request of 100 MB would still hold the loop.

The first version counted copies by name. The next tester gave one text 22 names through skipped steps, so they
are now counted by text (`test_a_text_gets_no_more_free_copies_under_other_names`).
