# Probing servers for tools and for tenants' caches

## The problems

A trial of 0.7.0 as a new user found two faults that need nothing to be broken.

- **Tools that the model never sees.** llama.cpp 9222 with SmolLM2 counted 45 prompt tokens with 0, 1, 10 or 40 tools. Beside a server that called tools, 3 of 3 idle chats made their call.
  With eight at once, 11 of 32 did not, and 8 of 32 in a second run. They got 200 and a made-up answer, so a staging test passed and production failed.
- **A cache that tells.** A second tenant saw 24 of 55 tokens cached for a record that the first never sent, 39 of 54 for the first's record with a wrong mark, and 53 of 54 for the same text.

A setting alone would have left the default unsafe, so Keelhaul has to find out how each server behaves.

## One mechanism

`backends/probes.py` asks a question of a server once, shares the verdict, and asks again after a possible restart. The requests go one at a time, in the slot of the attempt that needs the verdict.
Probing every server at start was ruled out: any process may come to hold any server, most pools never see a tool, and the requests would fill slots that nobody had counted.

**Old verdicts outlived a redeploy.** A closed connection counted as a possible restart, so a pause that doubled up to ten minutes kept a server that often hangs up from being probed for every step. But each plain renewal doubled it too, and it also excused a failed health check.
A tester (a model) restarted a server five times, and then redeployed it so that it dropped tools and ignored salts. Ten of ten chats were answered without their tools, and ten of ten guesses showed another tenant's cached tokens.
Now a failed health check always makes a probe due. Only hang-ups grow the pause for hang-ups, which stops at 15 s. The same script then finds none of either. A server that is replaced within 15 s of a probe, and between two health checks, is trusted for the rest of those 15 s.

## Tools

| option | outcome |
| --- | --- |
| llama.cpp's `/props`, which has `supports_tools` | It covers one server, and a proxy may hide it. |
| Ask for a call | A weak model that sees its tools may make none. A forced call may come from a grammar alone. |
| Compare counts after a reply that made no call | It sends fewer probes, but a live stream's made-up text has gone out by then. |
| Compare counts before the first step with tools | Chosen. A sound server gets two requests of one token, and none while its replies hold calls. |

Equal counts alone are no proof. A proxy that makes its counts up, or counts only messages, would then lose every step with tools. So a longer prompt must raise the count, and a last request asks for a call.
A server that gives no usable counts is trusted, since nothing shows it to be at fault. That is a gap, and `tools = false` is its remedy.

The router keeps the verdict for 30 s, and the step that finds it out pays no attempt. Without that memory, each step would first queue for the model that cannot run it.

## Caches

The salt is sent without asking first, since vLLM heeds it even when it reports no counts. Asking first would have cost every server a request, and a tenant's first job the wait.
A refusal starts a probe, and only the probe can turn salts off, so no tenant's request can. Whether the server heeds salts is asked only once a reply has a count to hide.

The obvious probe is a hit with one salt and a miss with another. It would pass two kinds of server that ignore salts: a balancer that sends the second salt to another replica, and a cache that other traffic has just emptied.
So two other salts send only the first half of the text, and the first salt must then still hit the second half. A balancer that picks at random among three replicas would still pass about one time in 40, by my arithmetic.

Whether a count may be shown is stored with the step. A view gives such a count another name, which the API removes for a tenant and restores for an operator. A path that skipped the API would thus lose the count, and not leak it.

## A probe that did harm

llama-cpp-python's list of models waits for the lock that a running request holds, and the server then ends that request. Every job with a slow prompt failed. Such a server is now known by its list's owner, or by one answer that ended
early while its list was held. It then gets no health check while it runs a step of ours, and otherwise one at a path that takes no lock. This was tried on a mock of that server, and not on the real one.

## Servers that refuse tools

A study had three servers refuse tools with 400 and one take them. The router guessed at a limit, and then held it against all four. The study's control failed too, because its mock counted 200 tokens for prompts of over 300 words, which reads as a cut prompt.
With the mock mended, its test passes now that the default limit is the whole context, since the guess stays above the answer. The guess is still shared. I tried sparing the server that had not refused, and also sharing only what that server had refused itself.
Each let a server that did have the limit become `failing`, so neither was kept.

That left live steps. On the scripted pool, four servers ran 15 jobs in turn, once with each server as the one that takes tools. With answers of 5,000 and 20,000 tokens, 6 and 20 of 60 live steps failed, and no others.
A step that is not live is run again when the guess cuts it, but a live one has sent its text. The guess comes after two refusals, so it can cut the step that made it, and sharing it less would not be enough.

Now **a live step sends a guess only to a server that has refused that step more** (`fitting.max_tokens_on`). Any other server is offered the whole limit. Such a server's refusal costs no attempt and no health, so the search for a real limit keeps its eight.
After eight such refusals, or at once if the server already has a guess, the step goes back to the server that has just refused. In 12 runs like the above, with answers of 1,500 to 20,000 tokens, every run lost jobs before and none does now. A limit that all of 1, 4 or 30 servers have is still found.

A server that has refused one step more and then taken the guess has proved it, and later live steps keep to that. Without the proof, 20 live steps on such a server took 41 requests.
A live step can still be cut on such a server, since the search steps down by quarters: a limit of 1,000 is taken for 256.

## On a real llama.cpp

Two servers ran a one-layer model with random weights, one with a chat template that holds tools and one without. The probes depend on the server and its template, and not on the weights.
`keelhaul check` warned of the right one. With eight chats at once, 32 of 32 ran on the other. Both servers took `cache_salt` and ignored it: an operator's key saw 84 of 85 tokens cached for a second tenant's copy of a text, and that tenant saw none.
With SmolLM2-135M itself, `keelhaul check` also warned of the right template, but the chats did not finish on the overloaded machine.
No real vLLM or SGLang was run.

## What salts cost

A salt loses only the prefixes that tenants share, and only once for each tenant and server while that copy stays cached. This was measured on the virtual clock, with the agents benchmark's sessions in worlds 0 to 5, at 12 servers and half the usual length (370 sessions).
Every tenant ran the same agent, whose tools and system prompt are 10,000 tokens. With salts, each tenant had its own copy of those.

| tenants | prompt tokens cached, shared | with salts | misses, shared | with salts |
| --- | --- | --- | --- | --- |
| 2 to 15, as the worlds have them | 92.1% | 92.3% | 16.9% | 18.1% |
| 500, so that nearly every session is a tenant's first | 91.9% | 91.0% | 16.0% | 15.6% |

With few tenants the loss is lost in the noise, since single worlds differ by up to two points either way. With many, it was 0.1 to 1.3 points of the cached share in each world, so the servers read about a tenth more prompt. The misses differ by less than chance.
The router matches no prefix across tenants in either case. Short chats behind one long shared prompt would lose far more, and were not measured. `shared_cache` is for those.

## Each probe's requests

A probe runs in the slot of the attempt that needs its verdict. It is asked again after ten minutes, or when the server has failed to list its models or has closed the connection on which it did so.

| question | how it is asked |
| --- | --- |
| Does it see tools? | One prompt with a long tool and one without. If the counts are alike, a longer prompt checks that they mean anything, and a last request asks for a call. Any reply with a tool call also answers it. |
| Does it continue a text? | The server writes one token greedily. Sent back as the start of an answer, that must add exactly one token to the prompt, and lead to the same next three tokens as an unbroken request. |
| Does it take `cache_salt`? | One request with a salt and one without, unless it has lately answered a salted one. The step is then sent again without, at no cost to its attempts. |
| Does it heed salts? | One salt must hit a prompt of 600 words. Two other salts must then miss its first half, and the first salt must still hit its second half. |
