# Rechecking the wrong results on running clusters

**Problem.** The fixes for non-answers and blame were tested mostly on one router with scripted servers.
They were tried again through real nodes, in front of mock servers, with new examples of each kind. The
output check itself held. What failed lay between the parts. Each figure is from one run.

| found | before | after |
| --- | --- | --- |
| 4 partitions, 4 servers, one of them blank. Each partition held one whole server, and a job never leaves its partition. | 16 of 60 jobs failed | 0 of 60 |
| One server of three answers as another model, and then the leader is killed or stopped. The next router believed the server's first reply. | 9 and 11 of 30 outputs from the wrong model | 0 and 0 |
| An open job begins to wait while its audit runs. | 15 of 400 held a server | 0 of 400 |
| A server that had served one tenant turns blank for another. | lost its traffic, `up`, unnamed | named as `suspect` |
| Every chunk is marked `stop` and followed by a running count, with a pause after the first. | 1 of 12 tokens committed | 12 of 12 |

**Choices.** The alternatives were reasoned about, not built.

- A partition gets slots on three servers of each model, as an executor does. Servers are cut into pieces
  only when there are fewer than three for each partition, so large pools keep whole servers and their caches.
- Model ids travel with the routers' shared learning, and are not saved to disk: a swap followed by a
  restart of every node is most likely meant. A holder ignores what it is told of its own servers, since a
  node that has yet to reload would undo another's reload. A router that takes slots within 3 s of its
  start may not have heard the ids yet.
- A suspect server is named, but its breaker is left alone. Tripping it would let one tenant's failures
  remove a server that serves another tenant only now and then.

**Left as it is.** A server that refuses the default `max_tokens` with a bare 400, naming no field or limit,
fails the job as `rejected`. Nothing tells that apart from a bad request.
