# Refusing a flood before decoding it

## The problem

Three nodes on one core carry about 95 streamed chats a second, of 4 to 100 KB each. Offered 1,000, they finished 19. Every request was parsed, scanned, decoded and turned into a job before the door could refuse it,
because the door tells jobs apart by their models and sizes.

## Which refusals can be repeated unread

Only those for the scheduler's own CPU hold for every model and every job. Repeating any `busy` would let a flood of one full model shut out its tenant's other models.
Some requests come first even then, and can be told without decoding: a session's call by its header, a tool result for a waiting job by the form of its last call id, and an operator's job for a tenant by a search for that word.
A request with a key is shed only after a read index has shown that no job has the key.

| option | verdict |
| --- | --- |
| Refuse on the head, and leave the body unread | The body must be drained anyway, or an SDK sees a reset. Two of the exceptions above need its bytes. |
| **Refuse once the body has arrived, undecoded** | Chosen. It leaves aiohttp, the turn in the CPU's queue and the reply, which were still about 45% of the samples. |
| **Answer from the socket, if the head repeats one that was just shed on that connection** | Chosen too. It applies only when the bytes are exactly one request, and every earlier request on the connection ended where its length said. |

## Results

These are good calls a second, in runs of 15 s at each rate. A call is good if its first token came within 5 s and it ended whole.
Each step was first tried once on a machine that other work shared. At 1,000 chats a second, 19 became 25 with no decoding, and 40 with no parsing either.

Whole releases were then compared on a quiet machine, with three clusters of each at once. So these include every other change since 0.7.0.

| offered a second | 0.7.0 | then | `busy` takes, p50, in ms: 0.7.0; then |
| --- | --- | --- | --- |
| 100 chats | 98, 98, 99 | 97, 98, 98 | |
| 200 chats | 119, 97, 127 | 91, 107, 93 | 94 to 127; 48 to 72 |
| 1,000 chats | 20, 19, 19 | 43, 46, 35 | 1,112 to 1,201; 13 to 28 |
| 60 agents' turns of 400 KB | 36, 35, 36 | 36, 35, 37 | 210 to 262; 171 to 200 |
| 300 of those | 14, 17, 14 | 16, 14, 19 | 2,586 to 2,820; 93 to 482 |

Against a target of 80% of capacity at ten times that load, chats reached about 40%, and agents' turns 45%.

A body of 400 KB never arrives in one read, so it always went through aiohttp, and searching it was 6% of the samples. The door also let half as many again through as were admitted, and each of those was decoded and packed.

## Large bodies, new connections and a sparing door

- A head that was shed now counts for the whole process, so a new connection needs no parsing either. Its reply is encoded once.
- A body that comes in pieces is held unparsed, for 1 s and 32 MiB in all. It cannot be dropped as it comes, since only its end shows whether it holds a tool's result.
- The door lets through 15% more than is admitted, rising to double when none of that is refused for a second. With no such floor, a model of a full leader was offered only 79% of its room.

Both releases ran at the same time on a core each, three times, on a machine that other work shared. The changes were not measured apart.

| offered a second | good calls: 0.7.0 | now |
| --- | --- | --- |
| 100 chats | 100, 96, 88 | 98, 90, 83 |
| 200 chats | 75, 80, 58 | 82, 79, 75 |
| 1,000 chats | 17, 20, 16 | 66, 50, 57 |
| 36 agents' turns | 33, 35, 35 | 31, 35, 30 |
| 72 of those | 19, 26, 24 | 29, 39, 31 |
| 360 of those | 12, 6, 7 | 24, 21, 27 |

**The target is still missed:** chats reach 53 to 69% of a capacity of 95, and agents' turns 60 to 77% of 35. Right at capacity this release refuses a few more than 0.7.0.
Refusals take a fifth of the CPU. A quarter of that, or half with large bodies, is the search for a tenant's name and a call's id.

## Why twice the load gets less done than capacity does

A trace of the controller showed it. At 100 chats a second the leader runs 35 to 45 ms late, which is tolerated, and nothing is refused. Once the limit applies, it holds lateness at 30 ms, where processes batch less and finish 65 a second.
0.7.0 does the same, and which of the two a short run shows depends on when the limit sets in.

| one run each, beside the unchanged build | 200 chats | 1,000 chats |
| --- | --- | --- |
| Doubling `AIM_S`, which also delays the batching | 127 against 108 | 68 against 63, with swings from 19 to 91 |
| Letting the limit grow faster near the aim | 82 against 82 | 49 against 44 |
| Holding 45 ms, with batching unchanged | 108 against 80 | 70 against 67 |

The last is in `refusing-before-decoding-later-aim.patch`. It lengthens every turn under overload, which is what brought [a large cluster](a-starved-bare-majority.md) down, and two of the controller's tests bound the jobs by 30 ms. Try it at scale first.

## Long streams

The limit counts jobs, so long streams that fill it kept every short chat out, though refusing those ends no stream. Up to 64 jobs younger than 10 s may now pass the limit, while lateness is under 0.1 s.
Places that a job keeps until it ends would be filled by the next long streams. A job's `max_tokens` does not tell its length, since most chats name none or a large one.
One node was offered 9,000 long streams in 30 s, and then five short chats a second. In one run each, it served none of 76 before and 35 of 78 after, so this helps only in part. We did not trace the rest.
