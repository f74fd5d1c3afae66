# Continuing a live step from its stem

**Problem.** A live chat broke if its server or its executor died. On 0.7.0 at peak load, a killed server broke 24 of 165 open chats, a hung one 14 of 113, and a killed runner 14 of 47.
A prototype of 100 lines sent the text so far to another server, and broke none. It took every server on trust, and kept no count of tokens.

## What the study had measured

On llama.cpp with SmolLM2, 16 greedy answers of 56 tokens were cut and continued.

| the cut | the same as unbroken, at 16 bits | at 8 bits |
| --- | --- | --- |
| After a token that ends in no white space | 48 of 48 | 30 of 48, and only 3 differences began at the cut |
| After a token that ends in white space | 7 of 8 | 8 of 10 |
| Inside a token | 0 of 32 | 0 of 32 |

A server that ignores the field answers 200 and starts again. Its count of prompt tokens showed that in all three such set-ups, by 2 or 6 tokens too many.
Going on with another model was ruled out, since nothing measures the quality of a two-model answer.

## Checking each continuation

A probe is not enough, since a server can be restarted with other flags. The real reply's usage comes at its end, when the client has already read it.

| option | verdict |
| --- | --- |
| Leave the stem's last tokens out, and require them again | Proves nothing about a sampled answer. |
| Ask for usage in every chunk | At first refused, since we would not know what count to expect. Built later: see below. |
| Refuse a reply that begins as the stem does | Free, but catches only greedy answers. Kept as a last guard. |
| Repeat the probe before each continuation | Misses a template that treats this conversation differently. |
| **Count the real prompt alone, and with one known token** | Built. The stem is counted too, which gives its exact length for `max_tokens` and usage. |

The counts cost three short requests, which a prefix cache makes cheap. They go one at a time, so they need no slot but the attempt's. Running them beside the real request would be quicker, but on a full server they would wait for it to end.

### Those counts were not enough

They come from other requests than the one whose text is shown. A test put a server that cannot continue behind the same address as one that can, and tried each order of the two. It found two holes.

- If only the real request strayed, the client read a second opening, and got an error at the end. We had known that, and had only documented it.
- If the count of the real stem strayed too, both had the same surplus of closing tokens. The last check then passed, and **the spliced text was returned as a sound answer**. We had wrongly thought that the end always caught it.

| option | verdict |
| --- | --- |
| Ask vLLM to `echo` the stem | Not tried. It would show what the server was sent, and not how its template ended the turn. |
| Send the checks and the real request on one connection | Not tried. An HTTP balancer chooses a server for each request. |
| Hold every continuation until its end | Safe, but each continued chat would pause for the whole rest of its answer. Kept for servers that count late. |
| **Hold it until its own count has come, and ask for that early** | Built. vLLM's and SGLang's source put usage in each chunk for `continuous_usage_stats`. A real llama.cpp sent `timings` with its first token for `timings_per_token`, and `cache_n + prompt_n` was its `prompt_tokens`, with and without a cached prompt. |
| **Count the stem as a closed turn** | Built, at the price of a fourth short request. Every server closes an earlier turn, so no choice of server can inflate the count that is expected. |

A tokenizer may split the stem's end differently before the tokens that close a turn. The counts then disagree and a sound continuation is refused, which is the safe side.

## When to probe

We first meant to probe every server ahead. We probe only when a step is first continued there, so a pool in which nothing fails sends nothing.
The router then does not know which servers can continue. That is harmless after a death. After a silence it would be wrong to close a stream that might resume, so **the silent request stays open, and whichever writes first wins**.
That is the rule for steps that nobody watches, so the router needed only to unpin the step.

## White space at the cut

Some templates trim the last message. The study proposed holding back any chunk that ends in white space. That delays text in every chat for the sake of a rare one, and holds all of it where each token ends in a space.
We first sent such a stem whole to any server that did not trim it. On llama.cpp, a greedy answer then gained a third line break after a stem that ended in two, because the server read that end as other tokens than it had written.
So the server now gets the stem up to its last word, and must write the rest again. A sampled reply that does not is discarded unseen. Only then is the whole stem sent, if the server does not trim.

## Where the stem comes from

| | |
| --- | --- |
| After a server's fault | From the attempt's own answer, and not from what the executor passed on. With the [direct relay](native-reader.md), a client may be ahead of the executor. |
| After an executor's loss | From the watchers. The watchers of one text in a process share a copy, as UTF-8. |

The new attempt's drafts begin at offset 0, with the stem. So the client's existing comparison of a repeated start is the last guard, and any mistake here ends in `stream_superseded`.

**A wrong guess:** that a job's watchers are known when it is handed out. The first cluster test killed a node that both led and ran the job, and the new leader handed the job out before its watcher had subscribed again. For 2 s after a change of leader, a moved live step now waits even if nobody is known to watch it.

**A trap:** once a copy has won, the silent request may wake. The router closed copies that had written less than it, which would have ended the stream. It now closes the one that woke.

**Found by an independent tester (a model):** a step failed if its server died while its executor was stopping, since that executor had no other slots. It now waits to move, and gets its stem again from its watchers.

**Found by the fault simulator** (`chats`, 1 seed of about 260): after three changes of leader in half a second, late claims moved a job twice, and all three executors' text had the same number. The client's stream was superseded.
A late claim no longer takes a watched job from the executor that has it. After that, 900 seeds broke no promise.

In 400 seeds, 28 chats were still superseded, beside 1,004 whole ones. The traces showed announcements that had not reached their watchers. Repeating them at each tick left 7, beside 1,021. A watcher that cannot be reached for 1 s still loses its stream.

Tracing the superseded chats of a later run gave three causes. None gave wrong text.

| cause | seeds | what was done |
| --- | --- | --- |
| A subscription reached a new leader before that served the job's shard. It was dropped with no word, and renewed only after 3 s. | 164 | The leader now says so, and the watcher asks again after 0.2 s. |
| The watcher's own machine lagged by seconds. | 50, 116 | Nothing. This is the limit of 1 s. |
| Another machine lagged, and a subscription went unanswered for 6 s during the change of leader. A process sends one at a time, so all its watchers were late. | 116, 397 | Nothing yet. A subscription could be given up when the leader changes. |

With that one fix, seeds 0 to 399 supersede 7 chats beside 1,012 whole ones, all in the three seeds with a lagging machine.

## When no held server can continue

Servers are dealt whole, so a holder in a small pool may have two. An independent tester (a model) found that a job failed in 50 ms if one broke off and the other could not continue, although three servers at other executors could.

| option | verdict |
| --- | --- |
| Ask a server that another executor holds | Not tried. It would take a slot that the dealer has given to another. |
| Have the leader choose the holder of an untried server | Only the dealer knows who holds what, and most leaders are not the dealer. |
| **Hand the step to each other executor in turn** | Built, on the hand-over of a planned stop. |

The stem carries the servers that are ruled out, so few are asked twice (two of 80 seeds had one), and the first failure, which is the job's error if nobody can continue. The leader adds the executors that have given up.
The search ends when no server or no executor is left, or after 30 s. A new leader knows nothing of it, and the next executor then gets the stem from the watchers.

The simulator's workload `searches` lets one server in nine continue. In 80 seeds on three nodes, a moved step reached that server 43 times, and no promise was broken. 117 chats were whole, 3 were superseded and 5 jobs failed. We did not trace those eight.

### When its server is only silent

Such a step at first stayed where it was, and failed when its request was given up. A move ends the silent request, and nobody knows yet whether any other server can continue.

| option | verdict |
| --- | --- |
| Move after the usual 3 s | In a pool that cannot continue, such as one of Ollama servers, a pause of 4 s would then break streams that outlast it now. Not built. |
| First make the checks on a server that another executor holds | That would allow a move after 3 s at no risk, but sends that server more than its `slots`. Not built. |
| **Move at the moment when the stream used to fail** | Built. No stream is worse off. The price is a pause of 8 s, or of 120 s if the server answers probes and only this request is stuck. |

A holder of just one server also used to wait 10 s for another slot before it looked at the silence again. It no longer does.

## The pause after a node's death

The worst pause was 1.7 s, where the median was 0.7. Every slow chat had its client on the dead machine. The leader still listed that client as a watcher, so the next executor waited its full second for a report that could not come.
A report from the [second copy](resuming-streams.md#the-second-copy) now answers for that machine's resumable clients, since all their text passed through it. In four kills the worst pauses were then 1.0, 0.8, 0.9 and 0.8 s. Most of that is the eight short requests of the probe and the checks.

Nothing was changed for a hung server. Its worst pause was 4.8 s in one run and 3.9 s in another.

## In the chaos checks

The check `stems` once allowed a stem only in a live job. It then failed on a background step that had given way three times with over 2,000 characters, which was right of the product. It now allows each cause that the manual gives, and no other.

The mock servers continue a text with words of their own, so a joined output names both of its requests. Its last request must be whole, and each stem must be the start of an earlier request's text for the same step, prompt and model.
One run each of `servers`, `live-chats` and `continued-chats` committed 1, 11 and 9 joined outputs, and broke no promise. Two continuations were made to start again, and neither reached a client.
In `continued-chats`, where 15% of requests go wrong, 16 streams were superseded. In five of them a count had failed, and the step then started again.

## On real servers

Two llama.cpp servers ran SmolLM2-135M at 16 bits behind three nodes. Two greedy answers of 90 tokens each went through a killed server, a stopped one, a paused executor and a killed one. All eight were the same as unbroken answers, with the same usage. That held again once stems were counted as closed turns and text waited for its own count.

## Left for later

- Formats. Text after reasoning has [its own entry](continuing-after-reasoning.md).
- A count that meets a passing error rules its server out for that stem, and is not tried again.
- A continuation with a wrong count costs the step an attempt, though another server at that address might do.
- A stem that a watcher has only in part, cut at a piece's limit of 16,384 characters, is not reported, since it may end inside a token.

## Searches that ended too soon

An independent tester (a model) killed four of eight servers under 24 streams, where only one other server could continue them. About 3% of the streams failed although that server was idle. There were three causes:

- **The step never moved.** Its continuation was open on the executor's last server when that was marked down, and the open request counted as a reason to stay. This was 8 of 288 streams, and none of the next 408.
- **The able server changed holder during the search,** because the deaths caused a new deal, and went to a holder that had been asked. A holder is now asked again if its slots have changed. Without that, 7 of 336 streams failed just after a move. With it none of 360 did, and 9 were seen to return to the holder that now had the server. A holder that has yet to report its new slots can still be missed.
- **A holder that had let an offer wait was left out.** That was found by reading, and a scripted test shows it.
