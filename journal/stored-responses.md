# Stored responses

## The problem

Vercel's AI SDK failed on its second turn with its default provider, since it refers to earlier items by their ids. `previous_response_id` and `background` got 422, and a response could not be read again, though each was already a stored job.

## The choices

| question | chosen | the other ways |
| --- | --- | --- |
| Where a chain's history is kept | The API reads the previous job and copies its messages into the new request. | A reference in the job would save the copy, but deleting or losing one response would then break the later ones. [Storing text once](text-stored-once.md) saves those bytes for every kind of call, and needs nothing from here. |
| How erasure finds the copies | A response inherits tags. | Deleting a response could delete its descendants, but OpenAI's clients do not expect that, and it needs an index of children. |
| A response with `store: false` | It cannot be named, though its job lasts 15 minutes. | Otherwise a stored response could copy its text, and keep it for all of `retention_s`. |
| Responses that earlier releases stored | They cannot be named. | Nothing in them says whether the first message was the `instructions`, which must not carry over. |
| A job that waits for tools, and so answers several times | Each answer has an id of its own, made of the job's and the turn's number. | With one id, naming the first answer again would have continued from the last. |

## What it costs

A call reads the previous job whole. A call with references reads each response that it names, without its input, 16 at a time. Vercel's client names every earlier answer, so its 200th turn makes 199 reads.

For a history of 200 turns and 800 KB, on three nodes with an instant server, the median of seven calls took 40 ms when it was sent whole. It took 31 ms by `previous_response_id`, and 61 ms with 200 references.
Version 6.0 of Vercel's SDK ran a tool loop and then a streamed turn with its defaults. That was run once, and is not among the tests.

Until text is stored once, a chain of responses takes as much disk as a chat that sends its whole history.
