# A commit cycle that follows the load

## The problem

A cycle costs every node a write and a heartbeat, however few entries it has: about 0.5 ms for a follower and 1.8 ms for a leader of eleven. Twelve nodes ran 80 cycles a second at any load above 80 entries a second.
The cycle lengthened only when a process ran out of CPU, and no follower ever does. A study that fixed the cycle and the executors' batches at 50 ms took a step of `real` from 5.94 and 5.73 ms of CPU to 5.22 and 4.95.
Its acknowledgements went from 41 to 57 ms. Three quiet nodes must not pay that.

## Options

| rule | verdict |
| --- | --- |
| A fixed 50 ms | A lone client that waits for each reply would be several times slower. |
| A budget of cycles a second, with a burst allowance | One such client keeps the cycles running without a break, so it would use up the budget and slow itself down. Ruled out by reasoning. |
| By the leader's CPU, as before | Each of 16 leaders is lightly loaded while the nodes that they share are full. Kept, for a process that is short of CPU. |
| **By the entries that all copies of all partitions apply in a second** | Chosen. A wait is then shared by many entries, and a lone client never brings it about. |

The constant, 2.5 µs an entry, was chosen so that `real` gets 50 ms with some margin, and three nodes keep their 3 ms up to 830 entries a second. It was not tuned further.
A cycle doubles at most twice a second, so a burst hardly moves it, and it shortens at once. The leader tells its executors, which batch their outputs to match.

## What it gains

These are three rounds in turn of `keelhaul bench cluster real --rate 500 --warmup 28 --measure 10`, on 32 cores that ran nothing else. All rows ran one build, which had the native reader of streams, with a switch for each lever.

| | CPU a step, ms | acknowledgement p50; p99, ms | gap between steps p50, ms | first token to client p50, ms |
| --- | --- | --- | --- | --- |
| Neither | 6.64 (the host disturbed it), 5.81, 5.58 | 50, 26, 30; 138, 77, 65 | 56, 38, 43 | 10.5, 5.0, 5.7 |
| The cycle alone | 5.75, 5.33, 5.27 | 52, 50, 49; 102, 94, 99 | 71, 70, 69 | 7.5, 6.8, 6.6 |
| [Quiet followers](quiet-followers.md) alone | 5.71, 5.66, 5.50 | 33, 29, 31; 71, 67, 61 | 46, 41, 41 | 6.3, 6.1, 4.8 |
| Both, in one run | 5.21 | 48; 94 | 69 | 5.8 |

In the two undisturbed rounds the cycle took 0.92 and 0.94 times the CPU, which is less of a gain than the study's 0.88. It costs 20 ms in an acknowledgement and 30 ms between two steps, of a job that takes 28 s.
No run refused or failed a job. The runs were too short to compare misses.
