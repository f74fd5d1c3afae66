# Room on links

**Problem.** Four kinds of text reached a link uncounted, and heartbeats queued behind them: outputs (C161), repacked jobs (C155), small appends (C156) and labelled jobs (J120).

**One gate in `propose`** was the first idea. It was dropped on reading, and not built:

- An output first crosses its executor's link, and a label never enters the log.
- The right answer differs. An append can be refused, an output must wait, and a repacked job can be left out.
- With one count, a flood of new text would keep accepted work waiting.

**Chosen.** Each kind is counted where all of it passes. The windows for text and outputs each hold a second of their own rate, so together they hold about a second of the link, or their floors of 1 MiB each.
The window for outputs takes its rate from each commit, so on a fast link one round trip opens it.

**Not counted by a link's speed.** New jobs on their way to executors, and hand-outs after a fail-over, which have a fixed 4 MiB a tick.
