# Bounded turns in a flood

## The problem

Every request must be answered within 10 s. In `test_a_flood_with_a_kill_at_its_peak_is_answered_in_time`, which sends 6,000 submits a second over 18,000 connections to three nodes on one core, a 503 once took 10.07 s.

Three busy loops on that core reproduced it. They took a quarter to a third of the core, and six took no more throughput away. A trace then showed turns of the loop of 2 to 3 s.
`CpuQueue` bounds the work that begins in a turn, but nothing bounded parsing requests and refusing them. A request's time limit was seen a turn late, and its refusal took further turns.

## The roofline

A refusal costs about 140 µs at once, and 200 µs after a wait in the queue. Its profile is flat. After the kill, a node has 9,000 connections and a third of a core.
By Little's law the mean reply cannot take under 3.8 s. A submit that goes on has a limit of 5.5 to 6.5 s, so the slowest reply should take that and a few short turns.

## The options

Each figure is one run's slowest reply, beside three busy loops, on a machine that others were using.

| | slowest reply, s | why |
| --- | --- | --- |
| Unchanged | 7.3, 8.0, 8.4, 9.0, 11.6, 12.1 | |
| Only 256 overdue waiters are refused in a turn (`bounded-turns-paced.patch`) | 10.0 | Turns fall to 0.4 s, but every refusal is then of the dear kind. |
| That, and a flooded line serves its newest first | 11.4 | |
| A request is refused at once if its line is too long (`bounded-turns-predicted.patch`) | 10.1 | Its client comes back sooner, so turns stay as long. |
| Time limits shrink by three measured turns, and the whole backlog is accepted (`bounded-turns-scaled.patch`) | 9.1, 10.3, 11.0 | Turns can grow fivefold after a limit has been set. |
| That, and only 512 requests are parsed in a turn | 7.5, 8.0 | |
| The same with 256 | 9.5 | |
| **Kept:** only 512 are parsed in a turn, and late requests keep a flood's shorter limits in force | 6.9, 6.9, 7.0, 9.4 | |
| The same with 256 | 8.5 | |

Beside six busy loops, the unchanged code took 7.6 s, the kept one 7.2, and that with 256 took 6.3. With none, the first two took 6.6 and 5.9 s. The run of 9.4 s was not traced.
Accepted jobs varied more between runs than between the two: 773 to 1,917 before, and 778 to 1,976 after.

We first dismissed the option that was kept, since a second queue seemed to add a wait. But bytes that wait unparsed cost almost nothing, and a request that has waited too long there gets the cheap refusal.
In the traced run turns took 0.3 to 1 s, and requests waited 4.2 to 5.8 s to be parsed, which is near the roofline.

The second half of the fix was not measured alone. By reading, while every change is refused on arrival, the queue is empty, so after 5 s the flood passed for over. The next requests then got the 5 s that are meant for those that sat through a pause.

A tester (a model) found that callers who hung up while they were held left tracebacks in the log. Their bytes are now dropped.

## What it does not do

- The wait to be parsed is in order of arrival, since no key has been read yet. Before, everyone waited for the same long turn.
- C82 stands. Its test had 28, 0 and 38 replies of 504 among 7,200. Those nodes get far fewer than 512 requests in a turn.
- `busy` at twice the load is no quicker, for the same reason. It was not measured again, and [its levers](quicker-refusals.md) all cost jobs.
