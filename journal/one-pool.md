# One pool under many logs

## The problem

Up to 0.7.0 each partition had its own share of every server's slots, and its own routers. A key's hash picks the partition, so with P partitions a conversation's next turn met the router that knew its cache once in P tries.
Coding agents with prompts of about 370 KB found 95% of their tokens cached with one partition, 53% with four and 33% with eight.

The split had also grown three mechanisms of its own: loans between partitions, slots at which partitions took turns, and a mode in which one process ran every job. Seven open bugs came from them.

## What was measured before the change

These figures are from a prototype and from models, on eight slow cores. With 150 servers at 70% load and conversations of 20 KB, on the virtual clock:

| layout | misses | cached |
| --- | --- | --- |
| One router | 13.7% | 72% |
| 8 partitions | 25.1% | 21% |
| 27 partitions | 36.0% | 5% |
| One pool, 4 routers | 14.0% | 66% |
| Jobs run where they are received, 4 routers | 17.8% | 45% |

With small prompts every layout missed about 10%. So short queues cost nothing, and lost caches are the harm. Running a job where it was received would save one copy of its text in twelve, and loses the caches.

A model of 27 leaders and 530 processes, with loads one second old, compared rules for placing jobs. The figures are the fullest process over the mean.

| rule | steady | 4 processes join | a quarter are lost | turns at their home |
| --- | --- | --- | --- | --- |
| The emptiest | 1.05 | 4.04 | 2.43 | 0% |
| Each leader's own counts | 1.37 | 1.38 | 1.37 | 93% |
| Shared loads | 1.11 | 1.11 | 1.79 | 86% |
| Shared loads, each placement counted P times | 1.08 | 1.08 | 1.07 | 82% |

A model of 16 processes under faults showed why a roster is needed. If processes wait for a dealer, 20% of the slots are in use while there is none. If they go on with no roster, 40% of starts overfill a server when a quarter of them are cut from the dealer, and 76% when a deposed dealer runs on.

## What was built

[The rules below](#the-rules-in-080) give the design. It differs from the prototype and the models in these ways:

- **A conversation stays at home while that has a free slot.** Keeping 82% of turns at home cannot give 97% cached. The bound on a fair share, with each placement counted P times, applies only when the leader already has a job with the same affinity there, which is how a shared prompt shows.
- **The rank is a product of two numbers, not Python's hash of the pair.** That hash put three executors at 22, 30 and 48% of the conversations. With connections numbered -1 and -2, which hash alike, one executor got none.
- **With one partition there is no grace period.** A process that loses its only leader stops by itself, so fail-over there costs only one more commit. With several, a dead process's slots wait 0.5 s longer than in 0.7.0.
- **A process gives back its jobs when its stint ends.** Spin found that the six rules were not enough without this. A process could be removed and listed again before another leader had read either roster, and its old request then ran on beside the slot's next holder. Counting such a process's old claim as filled was tried first, and a deposed dealer defeated that.
- **Any leader that lacks most holders gives up its lead.** The models cut processes only from the dealer. A real runner that held every slot was cut from another partition's leader, whose jobs then had no executor. Making such a runner unfit would have let one cut node take all runners out of use.
- **A wide job makes way.** Partitions had kept a wide job from filling the pool, by accident. Keeping slots free for others would cost every wide job an eighth of its speed or more. Closing its newest request, only when a more urgent job has waited 5 s, costs nothing until then.
- **Only the dealer asks an executor to give back its excess.** With every leader asking, it would give back P times too much.
- **A process forgets a later term after 5 s,** and attaches under a new number. Otherwise a runner could never join a log that was restored with an earlier term.

## Results

Coding agents' sessions were replayed against 16 mock servers with prefix caches: 64 sessions for 120 s, on three nodes with four workers and four partitions. Each row is one run, on four cores that other work was using too, so the times are only rough.

| | turns | turns that changed server | cached | prompt tokens read, against the least | first token p50; p99 |
| --- | --- | --- | --- | --- | --- |
| 0.7.0, 4 partitions | 476 | 80% | 53.7% | 19.5 times | 4.3; 18 s |
| One pool, 4 partitions | 868 | 1% | 97.9% | 1.0 times | 0.11; 1.1 s |
| One pool, 8 partitions and 2 workers | 870 | 1% | 97.9% | 1.0 times | 0.09; 1.3 s |
| One pool, 1 partition and 1 worker | 871 | 1% | 97.9% | 1.0 times | 0.08; 1.2 s |
| One pool, 4 partitions, 2 workers and 128 servers | 877 | 2% | 97.6% | 1.1 times | 0.06; 1.7 s |

The ideal is 97.9 to 98.0%. The new rows also have the router's new index of prompts, without which even one partition reached only 95%.
Sixteen servers need only one holder, so those rows show just that the split is gone. The last row's 8,192 slots call for four holders, so it also tests placement, though on a pool that is nearly idle.

Spin finds no state that uses a slot twice among 6.3 million, with two processes, two dealers, two losses and two moves. Each rule has a variant without it, which gives a counterexample.
A run of `keelhaul chaos` with four workers, and kills, a pause, a cut and a restart, passed all 31 checks. No server was overfilled in 160 seeded schedules of `tests/simulation/pool.py`.
Those schedules catch a broken rule 1, 2, 4 or 5 within 15 seeds. They did not catch a broken rule 3 in 40, so that rule has a test of its own.

## The walls that came next

| wall | what was built | measured |
| --- | --- | --- |
| Each leader limited unpacked text to 1,280 MiB, so a tenant could run 1,007 turns of 1 MB, and no executor limited its own. | An executor takes a job only while its text is under an eighth of its share of the machine's memory. Leaders pass over full ones, and admit their part of the holders' total. | One runner ran 1,656 such turns with none refused, when the test's 70 s ran out. It grew by 0.7 bytes for each character of ASCII, and by 2.2 with an emoji in each prompt. |
| The dealer sent every executor the list of servers. | An executor reports a digest of its own list, and is sent the dealer's only if that still differs 2 s after a change. | With 20,000 servers and 530 processes, a new dealer's orders fell from 278 MB to 0.6. |
| A deal blocked the first partition. | A deal loops in Python only over servers that move, skips models whose last deal moved nothing, and follows the one before by at least 0.5 ms an executor. Holders get whole servers if there are two for each. | That pool's deal fell from 40 to 55 ms of CPU to 16 to 30, and once took 45 on crowded cores. |
| Every process rewrote the table of model ids. | A process sends the dealer its own changes until it sees them committed. | Not timed. |
| A small pool had one holder. | Holders are on three machines. | Killing the busiest of three restarted 13 of 36 steps, with 2, 4 and 8 servers. |
| With 240 executors, each message to a leader carried one output. | Jobs with no affinity go to a partition's own stretch of a ring of the holders. | See [the runs on separate machines](one-pool-on-separate-machines.md). |
| A dealer with turns of seconds dropped its links and emptied the roster. | A late dealer that lacks many processes waits for them, as a new one does. | No server was overfilled in 45 seeded schedules with a dealer that always waits. |
| A leader that was held to a third of a core kept its lead. | It counts as starved below half a core, and no longer a quarter. | Three nodes took 70 jobs a second at 0.7 cores each. With one of them held, 14 jobs were refused in the last 4 s of 36. After the change it handed over in about 5 s, and none was refused in 48 s. One run each. |
| A cold router sent a whole backlog before it had read any server's KV memory. | Large steps after the first wait up to 0.5 s for a reading. | In a scripted test only. |

Some first guesses were wrong:

- **Open jobs must keep the fixed limit.** Nodes unpack them for their readers, and a test that fills the limit with them never reached it on a large machine.
- **An executor takes a job of any size while it is under its limit.** Requiring the job to fit would let small jobs keep a large one out for ever, and would need both sides to agree on its size.
- **Splitting a server has more costs than its KV memory.** With three holders, one went on sending to a server that had told another `Retry-After`. All holders now obey that. Each process also learns by itself that a server counts only uncached tokens, so a pool whose models have one server each is not spread.
- **A holder of three servers could not tell a poisonous step from an outage.** All its control requests failed, so the step went on to kill seven engines and not four. The step now waits up to 4 s for other servers to be dealt, and those are asked too.
- **Sending first-seen prompts to a partition's own holders was rejected.** It would batch the outputs of `real` too, but a document would be read once for each partition, and a prefill costs far more than a leader's message. Large pools get more partitions instead.

## What is left

- A partition's packed text is still limited to 1,280 MiB, which is about 4,000 turns of 1 MB that share no text.
- Fail-over has not been timed against 0.7.0.
- A job that loses its executor after a change of leader goes to the emptiest holder, since the log does not keep its affinity.
- [J82](bugs/J82-graph-stalled-without-slots.md) stays. Its items could go on only if one job ran on two executors.
- A chat with no key at a silent machine stops after 7 s, but is cancelled only 60 s later. The leader cannot tell that machine from a paused one, whose client is still waiting. See [the leases](leases-on-chats.md).

## The rules in 0.8.0

[The manual](../docs/pool.md) gives the outline. These details matter only to someone who changes the code.

### Dealing slots

- The dealer takes one holder for each 2,048 slots, and more while they are short of CPU or memory.
- Holders are on at least three machines, so that the loss of one restarts about a third of the steps. That needs a model with two servers, and 8 slots of the scarcest model for each holder. Where there are runners, only their machines count.
- A process that keeps a partition runs no jobs if its machine has a spare worker, even when the others are full. No such process runs any once the other executors number five or more, and at least half as many as those that keep a partition.
- Runners come first. Each gets slots if that leaves every holder 4 slots of the scarcest model, and with enough runners the nodes run no jobs.
- An executor gets no slots if it reaches no server. The same holds if over a fifth of a model's servers are unknown to it, need a secret that its file lacks, or answer other executors but not it.
- An executor that the servers deny gets no slots while another has a different `api_key`. If the servers have denied every key, the keys take turns.
- Holders share each model equally, or by their CPU once one of them is short of it. They get whole servers if there are two for each, and otherwise slots on [two servers or more](sessions-on-split-servers.md). Slots move only when a holder is 10% from its due, and then as few as possible.

### Placing jobs

A job whose prompt has 1,024 characters or more has an **affinity**, a number that all turns of its conversation share (`jobs/affinity.py`).
Every leader ranks the holders by the same hash of the affinity and the holder's name. The first is the conversation's **home**, whose router knows which server has the prompt cached.

| job | where it goes |
| --- | --- |
| It has an affinity | To its home, while that has a free slot or little more than its share of all jobs. Otherwise to the next of the first eight that does. |
| The leader already has a job with that affinity there | The same, but only while the holder is near its share. So a prompt that many jobs share spreads out. |
| It is live and has no affinity | To the process that received it, if that is a holder and is near its share. |
| The pool has only a few jobs | To the holder with the fewest, counting one less for the oldest of three or more. |
| Any other | To the holders in turn, in proportion to their working slots. With four partitions and eight holders or more, each partition prefers a few of them while they are near their share, so that its messages carry many outputs each. |
| Its executor was lost | To the emptiest holder. |

A holder that is short of CPU gets no job by the first three rules, unless most holders are, or the job is [a long conversation's turn](keeping-conversations-home.md).

Each batch of messages from an executor ends with a count of the jobs that it has from other partitions. Until the next count, a leader counts each job that it places there once for every partition, since the other leaders are probably making the same choice.
Each partition gets an even part of a holder's room for background jobs, and can grow into what the others leave unused.

Replayed sessions of coding agents find 97.9% of their prompt tokens cached with one, four or eight partitions, where the ideal is 98%. That was one run each, with 64 sessions of about 390 KB on 16 mock servers ([details](one-pool.md)).

Each holder is home to conversations in proportion to its share of the slots, and losing a holder moves only its own. A job whose executor was lost goes to its new home if it continues a conversation.
A conversation stays at a home that is short of CPU while waiting is quicker than reading its prompt again, which is always so from 80 KB. A home that has not answered within 0.4 s, or 2 s for a long conversation, is passed over.
The dealer adds holders while they average over 80% of a core, or half of their memory. Idle slots go to a holder whose job has six or more steps to run at once, and a holder whose servers have all failed trades slots with the others. A slot that has moved is used only after its last holder's request there has ended.

### Memory

Leaders pass over a full executor, and keep a job packed while all are full. Jobs that grow a tenth past the limit are given back between their steps.

### The roster

The roster lists every process that is attached to the dealer, each with the revision at which it was added. That revision names the process's **stint**.

1. A process uses slots only during the stint for which it was given them. It needs no dealer for that, as long as it follows some leader.
2. The slots of a process that the dealer has lost are used again 0.5 s after a roster without that process is committed. With one partition there is no such wait, since the process has lost its only leader and has stopped by itself.
3. A process never goes back to the dealer of an earlier term. If only such a dealer has invited it for 5 s, as after a restore, it gives up its stint and attaches as a new process.
4. A new dealer moves no slot until every process on the roster has claimed its slots or has been removed.
5. When a stint ends, every leader takes its jobs back from that process, and the process itself gives them back.
6. If most of the holders' machines fall silent at once, and they are two or more, the dealer's node first offers the lead to another node (`isolation.py`). The next dealer removes those that it cannot reach either.

A dealer whose timers run over 90 ms late may lose sound processes. So if it lacks more than three, and over a tenth of the roster, it waits for them as in rule 4, for up to 10 s.

The roster also names the machines that hold slots. Any other leader that hears under half of them for 3 s offers its lead to another node, since its jobs would have few executors or none.
