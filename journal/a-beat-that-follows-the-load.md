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
