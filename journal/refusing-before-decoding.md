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

These are good calls a second, in single runs of 15 s on a machine that other work shared. A call is good if its first token came within 5 s and it ended whole.

| offered a second | before | undecoded | and unparsed |
| --- | --- | --- | --- |
| 200 chats | 58 | 84 | 69 |
| 1,000 chats | 19 | 25 | 40 |
| 300 agents' turns of 400 KB, where 29 fit | 10 | 20 | not applicable |
