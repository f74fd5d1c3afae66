# W27: a server's own cap passed for the step's `max_tokens`

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** A server that sends no usage stopped at 1,024 of 4,000 tokens, and the job completed as
truncated with no other attempt.

**Cause.** Without usage, a fifth of the limit counted as reaching it, since a token may be one character.

**Fix.** Where the chunks are ASCII and average six characters or fewer, their count must reach 60% of the
limit.

**Test.** `test_a_servers_own_cap_is_told_from_the_steps_limit_without_usage` in
`tests/backends/test_answers_on_a_cluster.py`.

**Cost.** None measured.

A cap above that share still passes if there is no usage. Nothing in such a stream tells it from chunks that
hold two tokens, and the job is marked as truncated either way.
