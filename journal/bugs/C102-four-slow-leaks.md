# C102: slow leaks

**Found by** counting each container's entries and the unreachable objects in running nodes, under a steady load and under one
in which every job had a new tenant, session, tag and connection, and many callers hung up. None gave a wrong answer.

| what stayed | why | fix |
| --- | --- | --- |
| Servers that a router no longer held | A prefix in steady use is never evicted, and named every server that had read it. A router makes a new object whenever it regains a server. One that held no servers still had 21. | The index is swept after each 200 that go. |
| A CPU account for each tenant that an operator's read named | The code assumed that only keys' tenants are charged. | At most 20,000, and the oldest goes first. |
| The request of a chat whose caller left during a write | The stream held the failed task, whose traceback held the stream. There were 36 in three nodes after nine minutes. | The stream drops the task when it ends. |
| A subscription to live text that was cancelled on its way | In Python 3.11 a task keeps its cancellation until it is asked, and the traceback led back to the task by a time limit. | It is asked. |

The last two were cycles, so [a full scan](../garbage-collection.md) would have freed them after 256 MiB of growth. The first two had no bound.

**Three more** were fixed later. The first was found by a new soak. It was in no release, so it does not explain the earlier growth. The others had been left open.

| what stayed | why | fix |
| --- | --- | --- |
| About 30 objects for each call of a session | A closure called itself, which is a cycle. A call outlives the collector's samples, so three nodes at 24 jobs a second each gathered 6,000 objects a minute. | It loops. A search of the source found no other such closure. |
| The pipes of a schema checker that had ended | asyncio's protocol and writer name each other. | The protocol's link is cut. |
| A number for each server address ever used | Nothing removed one. | At most 16,384. |

Two connections in a run of 43,000 were also left in a cycle, for a cause that we did not find.

**Tests.** `test_a_hot_prefix_does_not_keep_the_servers_that_have_gone`, `test_only_so_many_tenants_keep_an_account`,
`test_a_chat_whose_write_fails_is_freed_without_a_collection` and `test_a_subscription_that_is_cut_short_is_freed_without_a_collection`. Each failed before its fix.

So did `test_a_call_is_freed_without_a_collection` and `test_a_checker_that_has_ended_is_freed_without_a_collection`. `test_only_so_many_servers_are_remembered` covers the last.
[The soak](../soak.md#with-small-caches) has what still grows.

**Why it has no expected failure.** A soak of 0.7.0 offered 20 jobs a second for 31 minutes, with the real caches, on one core that tests shared at times.

| minute | 5 | 10 | 15 | 20 | 25 | 31 |
| --- | --- | --- | --- | --- | --- | --- |
| The smallest node, MiB | 249 | 262 | 275 | 286 | 291 | 302 |
| The largest | 253 | 269 | 282 | 295 | 302 | 312 |

So memory still grew by about 1.5 MiB a minute at the end. But the run had only 29,776 jobs, and the index of prefixes took about 90,000 to fill in the hour's soak. Objects were not counted.
A test this short would fail with or without a leak. One that could tell needs hours, and `benchmarks/production/soak.py` is the way to run it.
