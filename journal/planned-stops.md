# How long a planned stop waits

**Problem.** A stop gave chats 22 s and steps 26 s, as constants. With 60 s steps, a rolling restart of three nodes ran every step three times, and one
stop broke 20 of 20 live chats at another node (an independent tester's figures, on 0.5.0).

**Choice.** `cluster.drain_s` sets that time, for steps, chats and streams alike. The leader already gave a draining executor's slots to others and let its requests
run on, so nothing else had to change. The default stays 26 s, since Kubernetes kills a pod after 30 s unless told otherwise.

| with `drain_s = 600`, three nodes, one run each | result |
| --- | --- |
| Rolling restart under 20 steps of 60 s, the busiest node first | 20 requests, 1.00 times the tokens, no job late |
| Stop of the node that runs 20 live chats of 45 s | 20 whole |

Chats used to end 4 s before steps, which left short requests their full grace. Now both get all of `drain_s`, so with a small value a chat that fits is not
cut. If the drain runs out, short requests get about 1.5 s before their 503 or 504.

A `?wait=` may last 300 s, and would hold a long drain for nothing, since its caller can ask another node. It still ends after 22 s.

**Not built.** Moving a running request to another executor needs servers that can continue a text. A separate command that drains ahead of the stop
would add a state that an operator must remember to undo.
