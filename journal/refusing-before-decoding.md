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

| offered a second | 0.7.0 | now | `busy` takes, p50, in ms: 0.7.0; now |
| --- | --- | --- | --- |
| 100 chats | 98, 98, 99 | 97, 98, 98 | |
| 200 chats | 119, 97, 127 | 91, 107, 93 | 94 to 127; 48 to 72 |
| 1,000 chats | 20, 19, 19 | 43, 46, 35 | 1,112 to 1,201; 13 to 28 |
| 60 agents' turns of 400 KB | 36, 35, 36 | 36, 35, 37 | 210 to 262; 171 to 200 |
| 300 of those | 14, 17, 14 | 16, 14, 19 | 2,586 to 2,820; 93 to 482 |

**The target, 80% of capacity at ten times that load, is missed:** chats reach about 40%, and agents' turns 45%, which is hardly more than before.
At twice the load, chats may be a sixth worse than in 0.7.0. We do not know whether that comes from this change or from another.

A body of 400 KB never arrives in one read, so it always goes through aiohttp, and searching it was 6% of the samples. The door also lets half as many again through as are admitted, and each of those is decoded and packed.
