# B124: behind the shipped nginx file, a plan ended in 504

**Found by** the independent tester of clients and protocols (a model), on 0.6.0.

**How it showed.** nginx began one plan seven times, on all three nodes, and gave 504 after 84 s. A node answered in 25 s.

**Cause.** Only waits, streams and chats got more than 12 s, and `/v1/plan` takes no `wait`.

**Fix.** `/v1/plan` and `/v1/traffic`, which may take 15 s with no `wait`, get the chats' time, also on a later try.

**Test.** `tests/contract/api/test_plan_behind_nginx.py`.
