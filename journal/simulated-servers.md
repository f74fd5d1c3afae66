# Simulated servers and the load generator

**Problem.** The main job needs 600 server processes, 12 nodes and a generator on one 32-core machine.
If the tools take the cores, or slow down when the cluster does, every figure measures the tools.

## Servers

| Question | Choice | Why |
| --- | --- | --- |
| HTTP | `httptools` on a bare asyncio protocol | Resets, silence and broken framing need the socket itself. An aiohttp server was not tried. |
| Timing | One clock, counted in tokens, and one timer for a server | All streams of a batch share a rate. A timer for each stream would have to be reset whenever any request came or went. |
| Chunks | Mid-stream chunks wait for a 10 ms grid; last chunks never do | One wake-up serves many chunks, and the end of a step, which latencies count from, stays exact. |
| Faults | Simulated inside the process, over a line from its supervisor | A server that was really killed could not be told to return, would lose its record, and would take along the others packed with it. From outside, a reset and a closed port look the same. |
| Counters | Shared memory | Reading 600 servers wakes none of them. |

At 2,600 steps a second, packed 25 to a process and recording, the servers take 3.1 cores (1.2 ms a
step). With a chunk for every token they take 11.3. The generator takes 0.7 cores. Its p99 lag was 2 to
4 ms in most runs on a quiet machine, and 12 to 26 ms in a few.

Not simulated: a prefix cache, preemption, and prefill slowing other requests' decoding. So nothing here
can show what keeping a job on its last server gains.

## Children that never outlive their parent

A parent-death signal is Linux only, follows the thread that forked, and reaches one process, not a node's
workers. A pipe that the child watches does nothing for a paused child, or for another checkout's node.
So one small guardian holds a pipe from the parent and kills the listed groups when it closes. The child
reports its own group before `exec`, so there is no unguarded moment. The first guardian outlived a clean
exit by an instant, which a check for leftover processes caught; the parent now waits for it.

## What went wrong

- **The open loop was not open.** When late, the generator yielded to the event loop after every offer.
  Under overload one turn of that loop took long, so the offers were throttled by the replies. It now
  sends up to 256 late offers a turn, and counts any that it never sent as misses.
- **A run outlasted its limit.** At 7,100 offers a second, one process went on for minutes after its
  tasks had been cancelled: some kept retrying, so their cancellation must have come out as an ordinary
  error. Retries now check the run's limit themselves.
- **CPU by process group missed PostgreSQL**, whose backends each start a session of their own. Usage now
  includes descendants.
- **A miss rate of 67% in a healthy benchmark.** It had not waited for its jobs. Such a run now reports
  no miss rate.
- **Timing on a shared machine.** Plain aiohttp with nothing saved showed a p99 acknowledgement of
  167 ms there. No latency figure is taken from a busy machine.
