# A native reader for streams, and a direct relay

**Problem.** In a profile of `real` on 0.7.0, streams and their connections took 1,030 µs of a step's 6,990, live text 918, and the event loop 678. No function was hot. The cost was the number of Python calls, at about 3 µs each with cold caches.
One core carried under 1,000 live streams of 30 tokens a second.

[Five earlier rounds](stream-reading.md) had found that a native reader would not pay, and [one more](fewer-reads.md) built only a function that joined like events. They timed the reading by itself.
A later prototype of 230 lines of C owned the sockets and also wrote to clients. It took a step to 0.84 of its CPU, and most of that came from live text, which fell from 918 µs to 71.
It had no TLS, time-outs or limits, and **it could splice two attempts' text**, because Python did not know what it had sent.

## The reader

| option | verdict |
| --- | --- |
| The prototype's shape: C connects, writes, parses HTTP and keeps timers | A machine with no compiler would need all of that a second time in Python, and TLS would mean linking to OpenSSL. Not built. |
| Keep the loop's transports, and lend their sockets to C in mid-stream | TLS is inside the transport, so https would get nothing. Each connection would still cost a task and a transport. Not built. |
| **C takes only what it is sure of, and hands every other byte back** | Built. |

The module in C is one type, the inlet. It reads a socket, takes whole HTTP chunks, and joins the text of events that match an envelope. It stops at anything else: a head, part of a chunk, the last chunk, an extension.
Since it removes only whole chunks, httptools never notices, and remains the only full parser of HTTP. An inlet may take as little as it likes, so the one for a machine with no compiler takes nothing and has no logic to keep in step.

- **TLS** is Python's, in memory. The inlet is fed what that decrypts.
- **Time-outs** stay with the sweep, which now only copies a count of characters unless the stream has said something unusual.
- **Limits:** Python is called once an inlet holds 64 KiB.
- **The inlet checks escapes and UTF-8 itself.** The old function left that to the decoder, and undid the run if it failed. Now the events are gone by then, so a run must always decode.
- **An envelope has wildcards for ids and dates,** so a server's streams share theirs, and the decoder is asked about each only once. That let every stream have one from its first token. Before, it took 56 µs and was put off until the 16th event.
- **Sockets are in two `epoll` sets.** One wakes the loop. In a busy process, streams past their first token move to the other, which is read once in each commit cycle.

`tests/backends/test_inlet.py` plays damaged and re-cut streams through a real connection with and without the module, and requires the same state at every look. It does that again under AddressSanitizer and UndefinedBehaviorSanitizer.

## The relay

With the reader alone, a piece of live text still passed through about 30 calls: the answer, the executor, the audience, the feed and the API.

| option | verdict |
| --- | --- |
| C writes to the client's descriptor, as in the prototype | A descriptor's number passes to another client once its transport closes, so one mistake would send a tenant's text to another. A revoked key must stop the text, and the Responses API numbers its events. Not built. |
| **The stream calls the client's watcher directly, with an offset** | Built (`eventloop/listeners.py`). |

The watcher takes text only if it begins exactly where its own ends. The same text comes again by the usual way, in pieces of 2,048 characters or at a pause, and the watcher passes over what it has.
So there is nothing to reconcile when an attempt ends, and the client's side always knows what it sent. Any refusal, such as a full socket or a second watcher, falls back to the usual way.

A surprise: the usual way had a cliff. The CPU queue lets 400 pieces through in a turn, and all watched streams were read in one. Each further piece went through a task and aiohttp. Watched streams are now read in groups of 128.

## The reader's gain alone

`26fbf9ac` against `62a2c52a`, three runs each in turn, on 32 AMD EPYC cores with Python 3.11. The first four rows ran side by side on separate cores.

| | before | with the reader |
| --- | --- | --- |
| `stream_reading/run.py`, 16 tokens an event: µs a request | 1,201; 1,103; 1,126 | 898; 1,045; 790 |
| One token an event | 2,213; 1,901; 2,028 | 1,477; 1,232; 1,245 |
| That over https | 7,969; 7,353; 7,689 | 5,802; 7,078; 5,828 |
| 1,000 live streams of 30 tokens a second on one node: cores | 0.94; 0.82; 0.95 | 0.69; 0.80; 0.58 |
| `bench cluster real --rate 500 --warmup 35 --measure 15`: CPU ms a step | 6.49; 5.85; 6.18 | 6.29; 12.28; 5.63 |
| Seconds of CPU that the host withheld in each run | 450; 433; 59 | 232; 745; 2 |

The host disturbed four of the six runs badly, and the second of each refused jobs. So `real` shows no certain gain. Its quietest pair gave 0.91.
The price is that an unbatched stream's end is seen 8 ms after it comes at the median, where it was 2 ms. It waits for the cycle in which its output would be handed on anyway.

## The relay's gain alone

`62a2c52a` against that with only the relay's commit, in the same way. The streams are live chats of 30 tokens a second, whose server writes ten times a second, on one node with one core. They open over 14 s.

| | the reader | with the relay |
| --- | --- | --- |
| 1,000 streams: cores | 0.83; 0.73; 0.61 | 0.53; 0.45; 0.50 |
| 2,000 streams: cores | 1.00; 1.00; 1.00 | 0.80; 0.67; 0.78 |
| Their tokens' delay at p99, ms | 669; 858; 465 | 104; 90; 164 |
| KiB for each of them | 68; 70; 70 | 56; 56; 57 |
| 5,000 offered: carried | 1,498; 1,599; 2,540 | 2,244; 3,004; 2,282 |
| Their tokens' delay at p99, ms | 481; 414; 802 | 110; 415; 1,293 |
| `real --rate 500 --warmup 33 --measure 12`: CPU ms a step | 6.63; 5.77; 5.72 | 5.99; 5.77; 6.16 |
| Seconds of CPU that the host withheld | 125; 5; 3 | 11; 3; 21 |

**One core now carries about 2,000 streams, and the target of 5,000 is missed. `real` gained nothing that these runs can show,** where the prototype had suggested a tenth.

## What stands in the way

- **Most of `real`'s text cannot take the direct way.** On three nodes at a twentieth of the scale, 44% of pieces did. The others found no listener in their process, as happens when a chat's client is at another. That way still costs about 30 calls and a message.
- **The kernel.** With 2,173 streams on a crowded machine, `perf` gave the kernel 48% of 0.78 cores, or about 17 µs for a piece's read and write. At ten pieces a second, 5,000 streams would take 0.85 cores with no program at all. On loopback, that includes the client's receiving.
- **Cold objects.** Python had 44%, and the module in C 0.5%. A piece still makes about a dozen calls, which touch about twenty objects that have left the cache. Writing from C could save perhaps a quarter, by our estimate. It must still call the transport and check the key.
- **Past a full core, the slowest tokens are later than before.** We did not find out why.

## After reasoning and resuming were added

`26c6031d` against `c4f52f15`, in turn, with 2,000 streams offered to one node on one core. Its servers and clients had two more.

| | before | after |
| --- | --- | --- |
| Streams carried | 2,054; 1,850; 2,063 | 1,869; 2,081; 2,055 |
| Cores | 0.70; 0.79; 0.85 | 0.80; 0.97; 0.94 |
| KiB for each | 59; 61; 59 | 62; 63; 63 |
| Their tokens' delay at p99, ms | 92; 99; 100 | 103; 436; 106 |

That looked like a sixth more CPU for each stream. Of 5,000 streams offered, 2,263 were carried and the rest refused.

We then compared `26c6031d` with `cac75643` by the piece, since the two do not carry the same number of streams. The machine was crowded, and has no counter of instructions.

| | before | after |
| --- | --- | --- |
| Calls in 8 s under `cProfile`, with 399 and 404 streams | 1,660,207 | 1,710,017 |
| CPU for a piece with 2,000 streams offered, in turn, µs | 41.5; 38.9; 35.5 | 40.5; 42.0; 39.7 |

So the gap is nearer 5%, which is less than the spread between runs of one build. A piece makes two more calls: the narrator's `add_text`, and a checksum with its encoding, less one `len`. No other count rose by much.
Gathering for 85 ms in place of 90 must also make 6% more reads in a full process. We did not measure either cause alone, and removed neither: a cursor needs the checksum at each piece, and the shorter period keeps a token's delay under 100 ms.

## Lending the client's socket

With 2,081 streams a piece cost 42 µs in all: 19 in the kernel, about 12 in Python for the piece itself, and the rest in work that each stream needs every few seconds. The 12 are mostly misses in the cache, on some 35 objects.

**The limit.** `perf` gave the kernel 16 to 19 µs for a piece's read and write, on loopback in a virtual machine. At ten pieces a second, the system calls alone allow 5,300 to 6,200 streams on a core.

| option | verdict |
| --- | --- |
| Keep the write in Python, and do the bookkeeping later | By our count it would still touch half of the objects. Not built. |
| **The inlet writes to a duplicate of the client's descriptor** | Built. |
| Gather for 125 ms among thousands of streams | Built and removed. It carried 3,464, 3,467 and 4,209 streams, which is no certain gain, and their tokens were 169 to 196 ms late at p99. |

We had refused to write from C for three reasons.

- **A descriptor's number can pass to another client.** A duplicate cannot, until we close it. No loan takes one of the last fifth of the process's descriptors.
- **A revoked key must stop the text.** The loan names the keys by which the client was confirmed. Each group of streams is relayed under the current keys, and the inlet writes only if the two are the same object.
- **Python must know what was sent.** The inlet keeps that, and the client's side recalls the socket before it does anything else. The rest of a cut write goes to the transport then.

Streams with cursors, the Responses API and TLS on either side still go through Python. So does all text whose client is in another process than its step, which in a large cluster is most of it.

**The cliff.** Past a full core, the slowest tokens had been seconds late, and we had not known why. A piece that found its client's task busy took the usual way, which costs 30 calls and keeps that task busy for the next piece too. Such text now waits in the inlet.
With the loan alone, one run accepted 4,563 streams, and their tokens were 6.7 s late at p99. We did not measure this change without the loan.

5,000 streams were offered over 40 s to one node on one core, with servers and clients on two more. The machine's load was 58 to 78 on 32 cores. The last two runs of the new code were not in turn with the old.

| | `6da77925` | with both changes |
| --- | --- | --- |
| Streams carried | 2,472; 2,734; 2,347 | 3,675; 3,526; 4,007 |
| Their tokens' delay at p99, ms | 1,071; 105; 2,215 | 120; 140; 149 |
| KiB for each | 90; 75; 96 | 74; 75; 74 |

The fuzzer also writes through the inlet to a socket that fills up, and ran 1,500 rounds under both sanitizers.

**What stands in the way of 5,000.** In a profile with 3,673 streams, half of the CPU was the kernel's. Two fifths went to work that is not for any piece: sweeps, the router's inspections, leases, subscriptions and heartbeats, none of it over 6%. That would have to all but vanish.
A stream's memory grows with its text, which the answer, the audience and the watcher each keep.

**A short chat gained nothing,** since a stream is lent only after its first 4 s, unless its server will close the connection. `live_chats.py` gave 11.7, 11.7 and 11.3 ms a chat, against sglang-router's 9.5, 11.8 and 10.0. Its longest pause was 88 ms against 18.
