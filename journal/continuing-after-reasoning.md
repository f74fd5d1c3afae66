# Continuing a text that follows reasoning

**Problem.** Nearly every model that agents use reasons before it answers, and no such step was [continued](continuing.md) once its text had begun (K45). An [earlier look](resuming-streams.md) named three obstacles: the proof, the second copy, and servers' parsers.

## What servers do with such a turn

| server | a last message with `reasoning_content` and `content` | how we know |
| --- | --- | --- |
| llama.cpp | It writes the template's reasoning block and the text, and replies with more text. | Its source, and runs of 3c585b3. |
| vLLM | The chat template decides whether the reasoning is kept. If the prompt has closed its block, the rest counts as text. Some releases and parsers filed it as reasoning (pull requests 38749, 41561 and 50594). | Its source. Not run. |
| SGLang | It appends `content` alone to the usual opening of a turn, so the reasoning is lost. Its parser then looks for the closing tag in `content`. | Its source. Not run. |

Servers and releases differ so much that only a check of each can decide.

## The proof

A plain continuation is trusted because its count of the prompt is the one expected. After reasoning the template adds tokens of its own, and a count cannot tell those from the tokens that close a turn.

| option | verdict |
| --- | --- |
| Let a probe reason to its end, and compare counts with the unbroken answer | The only proof that covers white space, but it may take hundreds of tokens while a client waits. Not built. |
| Learn the template's tokens once, and count the reasoning as a closed turn | Tokenizers merge a full stop with the template's line break, so the sum would often be off by one. It also reads the reasoning twice. Not built. |
| **Take the count from a request whose own text shows that it went on** | Built. |

Three greedy requests have the real prompt and reasoning, and the stem's first word. One asks for a token and one for four. The third is given that first token, and must write the other three and count one more.
A fourth has one token of reasoning, and its count shows that the real reasoning was read. The rest of the stem is counted as a closed turn, as before. The real request must then report the sum before any of its text is shown, and must send no reasoning.

A server that drops the reasoning and starts again adds a few closing tokens, which could equal a very short reasoning. So reasoning of under 12 tokens is not continued.
The test sends each of the 256 subsets of the eight requests to an unfit server behind the same address, for two kinds of unfit server. None gave wrong text.

**A wrong turn:** we first made these checks with no probe. In a pool of SGLang servers, each broken step would have had every server read its whole prompt. The same checks are now first made on a made-up text, once for each server.

**A wrong guess:** that white space at the start of the text is the template's, and should be left out. On llama.cpp all three answers then differed from the unbroken one, since the model had written it. The text now goes back as it came.

## The second copy

Reasoning that nobody asked for never left its executor. It now goes to the watchers of any live step that could be continued, in pieces of at least 256 characters, and the API leaves it out of the reply.
Sending it all when the text begins would cost less, but would delay the first token by a round trip for each 16,384 characters. The price is that a watcher's process holds the reasoning too, up to a million characters.

## Results

No model that really reasons was at hand. `real_stream_survival.py` with `reasoning` makes SmolLM2 on llama.cpp write 30 tokens of reasoning first, and [its results](../benchmarks/live-streams.md#on-llamacpp) are with the others.

The simulator's workload `resumes` has steps that reason, second copies by way of another node, and clients that resume through the API's own `Narrator`. It also kills machines that have both a client and its step.
In 60 seeds no client got spliced text, and no text was continued after another's reasoning. 134 chats were whole, and 13 were superseded. Twelve steps went on from a copy, and none did with copies turned off.

We first required there that no continuation ever differs from what a client has. Two of 80 seeds broke that. In each the client's machine was out of reach, and another watcher reported an older text. The client then gets `stream_superseded`, as it does when no stem comes.

## What cannot be done safely

- **White space around the reasoning** is the template's, and no check shows that the model wrote the same. A model that is trained on its template does. If it did not, the rest may differ from an unbroken answer, though it still follows from the same reasoning and text.
- **SGLang** would need the tags inside `content`. We would have to guess their white space, and whether its template has already opened the block.
- **Reasoning in the middle of a text** fits in no message. A watcher is not sent such reasoning, so after an executor's loss the step goes on without that part.
- **Unfinished reasoning** starts again, which costs time and breaks no stream.
- **A format** is enforced by a grammar, and no count shows whether that began at the stem's start or at its end.
