# Outgrowing the partitions

## The problem

A job's partition is its key hash modulo their number, and the number was fixed at formation. One leader
is one process, so a cluster that began as one node, or as a small folder of 0.3.0, could add runners
only until that process was full. The manual's advice was to form a second cluster, which gives up the
old keys, the one job list and the feed.

## The options

| option | |
| --- | --- |
| Always form 16 | Each partition has its own log, fsyncs, heartbeats and routers. Three nodes with 8 partitions and 24 runners used 0.65 cores each at 200 jobs a second. It splits a small pool into queues that are too short, and does nothing for old folders. |
| Send new jobs to new partitions, and keep the old ones for reading | A keyed submit must then ask two partitions whether the key is new, for a whole retention, and the answers must be fenced against each other. It adds a protocol to the busiest path. |
| Split while running | The split would be an entry in the parent's log, after which every node copies its archive while it serves. It needs a new stage in recovery, for a node that was away across it, and a model of that. |
| **Split each node's folder while it is stopped** | Chosen. It costs an outage, on the rare day when a cluster passes about 2,000 jobs a second for each partition. |

## Why it needs no agreement

If the new number is a multiple of the old, each new partition has one parent. Its log is the parent's with
other jobs' entries left empty, so terms and indexes stay. Applying an entry touches only its own job, and
expiry and membership entries are kept in all. So filtering and applying commute, and whatever held among the
nodes' copies of the parent holds among their copies of each part. Nodes may have stopped at different
points, with tails that were never committed. Nothing in `consensus/` changed, and so neither did the Spin model.

Keeping the indexes had a gain that we had not planned: a cursor of the feed stays good, since each part
goes on from its parent's place. A backup from before the split is restored and then split.

The one new danger is a process that still has the old number, since it would look for a job in the wrong
partition and say 404. Nodes already compared their whole layout. Runners compared only the cluster's id, and
now compare the number too.

## What was checked

The stored cluster of disk format 1, from its folders and from its backups, goes from 2 partitions to 4 and then
passes the same checks as after an upgrade. A live cluster goes from 1 to 3 with one node ten jobs behind, one
node first forgotten, a runner left running, and a cursor from before. A split is cut short on each side of its
commit point. Splitting an archive of 300,000 jobs in eight ran at 18,000 jobs a second on a crowded machine, so a day's
retention at 30,000 jobs a minute would be an outage of about 40 minutes.
