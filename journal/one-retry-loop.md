# A submit goes straight to its leader

## The problem

A submit at a runner, or at a worker that kept no partition, was encoded as JSON and relayed to a node. That node decoded it, packed it and called the leader.
So the processes that keep the log did the dearest part of every submit. Five files retried, each with its own time limit and its own idea of doubt, and the outermost
said 504 even for a request that had never been sent.

## The roofline

A submit must be read, parsed and compressed once, and cross one link to the leader. Nothing else need touch its text before it is in the log.

## The design

- Nodes push the leader's name and term, and their own trouble, to their guests. Asking after a failure would not do, since a paused leader causes no failure.
- A node's workers believe only their own node, so a copied disk that is started elsewhere submits nothing to the live cluster. A runner goes by the most votes and then the highest term.
  With the highest term alone, one node that followed a failed candidate could mislead it.
- A process with no sound link to the leader has another node make one try. That node does not retry, so the doubt is kept in one place.
- Cancels, appends, feedback and deletions still go through a copy. They read and render the job, and that work should not gather at the leader.
- A chat no longer repeats its own submit after a 504. The loop below it has by then used the request's time, or met a refusal.
- A keyless chat's key is drawn by the node, so refusing it needs no read index.

Every process now dials each partition's leader. A leader so reads submits from more links, in smaller batches. That cost was not measured on a large cluster.

## What it gains alone

Three nodes and a runner shared three busy cores. Keyed jobs of one given step were submitted and awaited at the runner, in three runs of 2 s each, in turn.

| ms of CPU a job | before | after |
| --- | --- | --- |
| 1 KB, all nodes | 3.68, 3.75, 3.91 | 3.32, 3.45, 3.91 |
| 1 KB, the runner | 1.86, 1.92, 1.95 | 1.85, 1.88, 2.09 |
| 100 KB, all nodes | 8.85, 10.56, 11.51 | 7.59, 8.51, 10.77 |
| 100 KB, the runner | 3.78, 4.22, 4.52 | 4.18, 4.38, 5.14 |

The nodes' medians fall by 8% and 19%, but the ranges overlap.

## What is left

A profile of that runner is flat. With 1 KB jobs the API and gateway take 40% and aiohttp 19%, and none of their functions takes over 4%. With 100 KB jobs, compression and
its undoing take 17%, decoding the body 5%, and the executor's decoding 4%. A second count of each body's commas took 1.7%, and is gone.
The executor still decodes the prompt again when it shares the receiving process. Handing it over would save about 2% of a chat on one node, and nothing in a large cluster.

## Mistakes

- When a process's own copy refused a read, the loop asked it again without yielding, and the process hung. A node that is cut off does just that.
  The tests of the loop had only remote copies. `test_a_refusal_by_the_copy_in_this_process_is_final` covers it.
- As the relay had, the loop gave up at once if a pause had closed every link. It now waits a second for new ones.
