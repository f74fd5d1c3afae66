# Showing reasoning, and resuming a stream at another machine

**Problem.** After [continuing](continuing.md) was built, two kinds of stream still broke: every call with tools, and every stream whose client's own machine died. A caller that asked for a model's reasoning saw only heartbeats, for minutes.

## Calls with tools

Calls were always sent at the commit, so only text can have been shown. A step with tools is now continued unless its `tool_choice` forces a call, since a grammar enforces that and would start again.

**A trap:** a model may write text, a call, and more text. A watcher's stem would then hold both texts and no call, and the continuation would lose the call. So no text is passed on once a call has begun, and a stem ends there.

## Reasoning

| how it travels | verdict |
| --- | --- |
| As a second text, with a source of its own | Not built. A watcher that subscribes late, or loses a piece, would need a second set of offsets to repair it, and nothing would order the two. |
| **In front of the text, between two marks** | Built (`jobs/transcript.py`). Offsets, repair and the direct relay are unchanged. A text that begins with the mark is sent after an empty reasoning. |

| when its attempt is lost | verdict |
| --- | --- |
| Pin the step at its first thought, as for text | Every caller that asks for reasoning would lose its stream to faults that it outlives today. Coding agents always ask. |
| Continue the reasoning | See below. Not built. |
| **End that block, and start again in a new one** | Built. The answer is one attempt's, and no text is taken back. The price: a client sees thoughts that led nowhere, and a chat has only a blank line to show it. |

**Found by the SDK:** OpenAI's raises an error if two items of a response share an id, so later blocks are numbered.

### Can reasoning or a schema be continued?

We gave llama.cpp (3c585b3) SmolLM2 and a template that opens `<think>` in the prompt. No model that really reasons was tried, and neither were vLLM and SGLang.

| the last message | the reply | tokens added to the prompt |
| --- | --- | --- |
| Five tokens of `reasoning_content` | More reasoning, the same as the unbroken greedy one | 5 |
| `reasoning_content`, and one token of `content` | More text | 9 |
| One token of `content` alone | More text | 7 |
| Half of a JSON object, with its schema | More of the object. We did not run it to its end. | |

So llama.cpp can continue reasoning, and three things stand in the way.

- **The proof.** A continuation is trusted because one token adds exactly one to the count. After reasoning, the template adds tokens of its own, which look just like those of a server that closed the turn.
- **The second copy.** Reasoning that nobody asked for never leaves its executor. To outlast that, all of it would have to be sent to another machine as it comes.
- **Other servers.** The study found that vLLM's parser takes the rest of such a text for reasoning.

A half-written call is never shown, so it is simply written again.

## Where a resumed stream begins

| option | verdict |
| --- | --- |
| The adapter reads the repeat from its start, and skips what it has | It would have to parse and rewrite three protocols' events, in every language that has an SDK. |
| **The node marks its stream with cursors, and takes one back** | Built. A cursor holds the length and the checksum of what was sent, and how many blocks and events that made. The adapter knows no protocol. |

`starting_after` has only an event's number, and OpenAI's `responses.stream` does not even send that: it reads the whole stream and skips by number. So a replay must have the same events.

| option | verdict |
| --- | --- |
| Store where each event was cut | A write for every token. |
| Number an event by its offset in the text | A replay's larger events would straddle the client's place. |
| Cut the text by a fixed rule, and count the events | If the step had started again with other text, the two would be spliced, and nobody could tell. |
| **That, with 24 bits of the text's checksum in each number** | Built. The numbers rise but are not consecutive, and pass 32 bits. `responses.stream` still cannot be checked, though its last events have the true text. |

## The second copy

| option | verdict |
| --- | --- |
| Never run a keyed chat on its client's machine | With three nodes behind a balancer, a third of a conversation's turns would leave its cache. |
| A second watcher on another machine | It may be behind the client, and a continuation from its text would then differ from what the client has. |
| The client sends its text back | A tenant could then write a job's committed output, and a plain repeat would not work. |
| **The executor sends such text by way of another node, which keeps it and watches the job** | Built (`gateway/text_copies.py`). It costs those chats a round trip and a second subscription. That was not measured. |

**A trap:** a client that resumes has no text, and may reach a new leader before the copy does. Its empty report would have started the step again. Under a new leader, a step now waits its full second unless some watcher has reported text.

## Two known faults

A subscription is now given up within 0.1 s of a change of leader, where it could hang for 6 s. A count that meets a 5xx or a lost connection is sent twice more.
The simulator's chats are still superseded when no watcher reaches a new leader within 1 s: 3 of 258 in 120 seeds.
