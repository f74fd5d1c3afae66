# J60 to J63, J64, B82, B83: servers' health was misjudged

**Found by** an independent tester of 0.5.0 (a model), on real nodes with mock servers. The root is one: a server was judged by what its front end said, and not by the work that it did.

## One job cost 7 to 10 servers of 10

A proxy beside a dead server says 503, which was taken for load (J60). vLLM's front end lists its models for up to 5 s after its engine dies, and a crash counted only if a
probe failed within 3 s (J61). Silence was never counted at all (J62).

**One rule now.** Each of these is a loss, which stands until the server sends output or its time is up. A step whose crashes and standing losses make four goes to no other server.
The kinds differ only in that time: 0.5 s for a 503, 7 s for an error or a dropped connection, and 10 minutes for silence. An error's loss also lasts that long if the server was still working
after the request came, and has failed another job's since. A request that came after another's loss,
and got no output, is not a suspect.

| other options | why not |
| --- | --- |
| Ask a doubted server for one token | It would tell all three apart at once. But it is a request that no job made, which a hosted model bills, and a full server would queue it. Not tried. |
| Wait 10 s after an error | Tried. A job that every server fails with 500 then took over 10 s to fail, which a test forbids. |
| Let any loss last once the server fails another job | Tried. When six servers of eight broke together, a sound job that was the first to meet four of them failed. |
| Fail a job at its fourth hang | A model that thinks unseen for minutes looks the same. So the job keeps its oldest request, and ends at its time-out, which names the cause. |
| Count a 503 only for a step that has crashed before | Tried. With probes that take 2 s to fail, the job reached six or seven servers. |

**Limits.** Losses that still stand are not replicated, so a hanging job that moves to another executor may hang four more. A front end that outlives its engine by over 7 s hides the crash
on an idle pool, or if the job kills it before any output. An independent tester's mocks of that kind (a model's) lost all ten servers. Such a job looks just like a sound one that meets an outage first.

## Sound servers were called failing

| id | how it showed | fix |
| --- | --- | --- |
| J63 | Servers that other clients partly filled said 503 while streaming 12 of our requests, and up to half of a surge was refused. | A refusal is no fault while the server runs requests that it took earlier. The slot rests for a second. |
| B83 | Three one-token chats to a reasoning model marked every server `failing`. | An output that the step's own limit left empty blames nobody. A missed format blames a server that has worked only if a peer meets it. |
| B82 | A call that a parser held back ran three times, since its empty chunks counted as silence. | They count as tokens if they show one, or come at a token's pace in a step with tools. A proxy's keep-alive chunks do not. |
| J64 | A 404 that lasted 20 s failed a lone job, where ten jobs waited. | If the server has worked before, each denial is a witness, so one job trips its breaker and gets the usual 30 s. |

**Wrong guess (J63).** Resting the slot after any refusal let one tenant, whose requests were always refused, idle the slots of all. It now rests only if the server is streaming a request of that tenant that is about as large. Such a step backs off for about a second
at most, since with the usual 4 s the last of a surge waited beside idle servers.

**Tests.** `tests/routing/server_health/test_misjudged_health.py`, and for B82 `tests/backends/test_replies_on_trust.py`.
