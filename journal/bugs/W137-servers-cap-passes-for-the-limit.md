# W137: a server's own cap passed for the step's limit

**Found by** the independent tester of admitted faults (a model).

**How it showed.** With no usage, 1,024 chunks of 1,500 tokens were committed as truncated.

**Cause.** An estimate of 60% of the limit counted as reaching it.

**Fix.** With no usage, the chunks themselves must reach the limit. See [the decision](../replies-in-doubt.md).

**Test.** `tests/contract/backends/test_servers_cap.py`.

**Cost.** At a server with no usage and several tokens in a chunk, a step that reaches its limit fails, unless that is vouched for.
