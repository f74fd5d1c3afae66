# Stored types apart from clients' bodies, and repeats by digest

**The problem.** One set of types both checked a client's body and decoded a stored job. An unknown field made `unpack_request` raise, and so would any limit that was ever tightened.

| option | why not |
| --- | --- |
| On an error, drop unknown fields and decode again | Limits would still apply to stored jobs. |
| Two unrelated sets of types, and a conversion | Each field is written twice, and each message is copied on every submit. |
| Stored types that derive from the API's | Renaming a field of the API would silently change the disk format. |
| **The API's types derive from the stored ones, and add the rules** | Chosen. Nothing is converted, and a stored message runs no Python to be decoded. |

Passing over a field is safe only because a release writes none that the cluster's committed version lacks.

## Repeats

A keyed repeat was compared as the job that it makes, so each change to how a chat becomes a job needed code to make the old form again.
A job that a workflow or a protocol's adapter fills in now keeps a digest of the client's parsed body, and a repeat with the same digest is the same job.

- A digest of the raw bytes is cheaper, but a client that orders its keys otherwise would lose its job after an edit of the workflow.
- The digest alone would refuse a repeat that spells out a default, which 0.5.0 took. So one that makes the same job still matches.
- A job that lists its own steps is stored as it was sent, and has no digest. Nor has a chat with no key.
- The search for the forms of releases up to 0.5.0 has to stay while their jobs are kept. It runs only after a mismatch, and needs no more additions.

## Sizes

Four places each worked out a prompt's size, and four had their own characters to a token. `prompt_size.py` now has both. Sizes stay in characters, since routers learn each model's
tokens and prefill time by them. A part that is not text can give the characters that would take as many tokens, and an `identity` for prefixes.

## Whose job broke the router

The executor searched a traceback's local variables for anything that led to a job. The router now raises `TaskError` from the few methods that take up a step, and otherwise the call's own job is blamed.
A field for "the job at hand" was the other option. It would go stale, and blame the last job that was routed for an error in a tick.
