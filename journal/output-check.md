# What counts as an answer

## The problem

0.3.0 took any stream with a `finish_reason` for an answer. On mock servers it committed blank text, loops, prose for a
JSON schema, stubs cut by a server's own limit, and another model's replies. On a real llama.cpp it took a cache that was
full for a moment for a prompt that was too long, and lowered `max_tokens` to 1. Each had the same root: the server's word
was believed, and our own choices (the default limit, a lowered one) were treated as the caller's.

## Where the check lives

| option | verdict |
| --- | --- |
| All in the stream reader | It cannot tell whether a limit can be raised, or what the model's other servers answer. The virtual-clock benchmark would also bypass it. |
| All in the router | Text would be examined in a core that must stay cheap, and a loop could not be stopped while it streams. |
| **What one reply shows in `backends/checks.py`, and the rest in `routing/mechanics/vetting.py`** | Both give a `Failure`, so blame and retries have one path. |

## Loops

| option | verdict |
| --- | --- |
| The last 100 characters have appeared three times | Cheap, but tests, tables and boilerplate do that honestly. At a step's own limit a false alarm fails the job. Not built. |
| Compression ratio, or repeats after masking digits | Calls a list of numbers a loop. Not built. |
| **The text ends in one passage, repeated exactly** | One `rfind` gives the only candidate period, and one comparison proves it. |

It misses a loop with a counter in it. That one runs to its limit, and is then treated like any long output.
The nearest earlier occurrence of the text's end can lie inside the passage, so the search repeats with a longer end; a
seeded test builds such passages.

## Schemas

A tenant writes the schema, and the check runs in a process that serves every tenant.
`jsonschema-rs` is far quicker, but cannot be interrupted: 20 nested `allOf`s of two references each took 0.03 s, and 24 took
0.45 s, so 40 would stop a node for hours. The Python `jsonschema` lets each keyword look at the clock. A check runs in
the event loop for 2 ms, and starts again on a thread with a budget in proportion to the output if that was too little.

Ways round that were closed: a nested `$schema` switches back to the library's own validator, `additionalProperties`
runs the expressions of `patternProperties`, and `uniqueItems` compares every pair of objects. Leaving `pattern` unchecked
has a cost of its own: it makes both arms of a `oneOf` pass. So such schemas are read leniently.

## The end of a stream

0.3.0 ended a stream one second after a `finish_reason`. A server that marks every chunk and then pauses lost the rest. No
waiting time is safe, so there is none: the end is `[DONE]`, the end of the HTTP body, or a usage chunk after a single
`finish_reason`. A server that sends none of those looks silent, and the step runs elsewhere.

An unknown `finish_reason` counts as a stop, unless it contains one of the usual words for a cut. Refusing all unknown ones
would turn away healthy servers for their vocabulary, and the count of tokens is checked anyway.

## Limits

A limit that a server states is kept for that server, not its model: one server started with a small context must not
shrink the others. It only lowers a step's first request. If that leaves too little room the step asks regardless, so a
limit that is out of date costs one attempt and needs no expiry. Between a `max_tokens` that cut and one that was refused,
the step bisects.

## Model ids

Asking a model's other servers for their id with a one-token request would settle a change at once, but would use slots
that other routers hold. So the evidence is what retries bring. A router knows only the servers that it holds, and a router
that has just started takes each server's first id on trust.

## Errors that tenants read

Replacing the key and the addresses in a server's text misses masked keys, encoded ones, and machines behind a gateway.
Dropping the text leaves a tenant guessing why its schema was refused. So plain words and numbers pass, and nothing else.
That is enough for what is stored and logged, but not for tenants. A host whose name is an ordinary word would pass, and a
tenant could have a server repeat guesses at the key and see which come back hidden. So the API also reduces the quotation to
a fixed vocabulary when a tenant reads it.

## A cache that is full for a moment

Real `llama-server -c 2048` with four slots and eight prompts that each fit only alone. Treating the error as overload, with
back-off, was not enough: the server aborts every running request at once, so they came back together and met it 33 times
in 70 s, and 1 job of 8 finished. Now each such error also caps the server's requests at those still running, and every
finished request raises the cap by an eighth. The same 70 s then had 5 such errors and finished 2 jobs, one at a time on a
loaded machine. With shorter outputs and a longer time limit, all 8 finished whole, in at most two attempts.

## Finer rules, which the manual leaves out

- **Endings.** The texts `"null"` and `"None"` are no `finish_reason`. A count that reaches the limit does not overrule `stop` if reasoning or the chunks show that the limit did not end the text. A `stop_reason` or `matched_stop` shows a cut if it is neither one of the step's stop strings nor a chat template's marker. What an error quotes of the request or the output is not read as a limit or an overload.
- **Calls.** A call that the server sends again, or begins with `{}`, is one call, unless it could as well be two.
- **Model ids.** An answer's id is that of the chunks with its output. Its other chunks may have any id but another model's. If a server does not list the model asked for, its id is the only one that it lists, or else another configured one. A gateway is exempt: a server that lists several models, and is paid, names their owners, or lists the id without its `:` suffix.
- **Dialects.** `max_completion_tokens` is used until an answer passes that limit, and is remembered for a paid model only if the refusal named it. A refused role is remembered only from a chat that begins with one plain system message and a user's.
- **Stated limits.** A limit on `max_tokens` that a server states is used for other steps only once the refused step has succeeded within it. After refusals that name no limit, a live step guesses at one only for a server that has refused it more.
- **Waiting for a schema's check.** An output that has waited about 3 s gives up its slot. A tenant may have as many of those as the executor has slots, and at least 16, before its steps with a `response_format` wait.
- **Reading.** In a process with 128 connections or more, a stream's first token and its end wait for the next commit cycle, except for a watched stream's first token. Watched streams are read every 85 ms while the process uses over half a core or runs late, and the end of one that is over 4 s old may be seen that much later.
