# Quiet followers

## The problem

Every copy of a partition sent every other a heartbeat ten times a second. With twelve nodes that is 1,320 messages a second for each partition, of which 1,100 pass between followers.
A study of idle clusters put a link between two copies at 0.95 ms of CPU a second, and a whole follower at 0.12 of a core with no jobs. On separate machines, leaders queued for a core behind such followers.

## Options

| option | verdict |
| --- | --- |
| Send a fifth as often, and wait five times as long | A prototype did this, and so made a fail-over five times slower. Together with thin followers it took followers from 1.7 to 1.04 ms a step. |
| No heartbeats among followers at all | Catch-up, recovery, the status, the choice of a successor and the detection of old disks all read followers' heartbeats, so the leader would have to relay each. An idle link also needs a keep-alive each second, which costs nearly as much as a heartbeat. |
| Each follower tells one other in turn | It costs the same as the next option, and gives every pair its own phase to reason about. |
| **One heartbeat in place of that keep-alive, and the leader's word in between** | Chosen. Every reader of heartbeats goes on as before, with news up to 0.9 s old while nothing is wrong. |

## What a fail-over needs

Followers must agree on a successor at the moment when they give up on the leader. If a dead fellow still counted as alive then, they might wait 0.4 to 0.8 s for it to stand.
So a quiet fellow counts as heard *when the leader was last heard*, and the two fall silent together. A follower wakes at half of the allowed silence, which leaves live fellows the other half to answer.

`spec/quiet.pml` checks that a live fellow never drops out of reach, and that a dead one goes with the leader. Each of its five safeguards gives a counterexample when it is removed.
Its first version passed even without them, because its round was shorter than its time-out.

These are times to a new leader in the simulator, with twelve nodes, as the mean and the worst of eight seeds, in ms.

| what fails | talking | quiet |
| --- | --- | --- |
| The leader is killed | 11; 11 | 11; 12 |
| It loses power | 442; 472 | 445; 481 |
| So do four others, at random | 475; 519 | 468; 519 |
| So do the four that would lead next | 467; 500 | 462; 498 |
| It is killed as those four lose power | 451; 474 | 423; 452 |
| It is killed up to 1.2 s after they do | 148; 428 | 176; 457 |
| It hands over | 9; 10 | 9; 10 |

**The first design was slower in the sixth row** (a mean of 242 ms against 148). A follower stopped vouching for a dead fellow only once the leader had given up on it, and then waited a whole time-out of its own.
The leader now also names the peers that have used up half of their silence, and followers take back what they had assumed. That news waits for its next heartbeat, which is the difference that is left.

## What else had to change

- **Round trips.** An echo now waits up to a round at the other end. That would have lengthened the patience of elections, and made every fellow a laggard. A heartbeat therefore says how long it held each stamp.
- **Old disks.** A node knows a disk that was put back by the highest serial that anyone has seen from it. The leader now passes on what it has seen, so followers learn that as soon as they did.
- **A planned stop** waits for peers that may only be late. It counts from a peer's own last word, or a broken link would have held it up for a second more.
- **Small clusters** stay as they were. With three nodes this would save two of six streams of heartbeats.

## The gain

Under load it is small: a step of `real` took 0.97 and 0.99 times the CPU in [two undisturbed rounds](a-beat-that-follows-the-load.md#what-it-gains), which is within their noise.
Seven idle nodes with four partitions went from 48 to 40 ms of CPU a second for each process, in one run of each on cores that other work shared.

## A test that it seemed to break

One seeded test of twelve nodes began to fail, though no node was quiet at that moment. Quiet spells had only shifted the random draws, and shown an older race.
A peer that echoed a new start before saving it had no newer stamp to echo afterwards, so it stayed out of the starting node's reach for another 0.1 s. Its first heartbeat that has saved the start now counts as an answer.
