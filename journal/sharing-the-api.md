# Sharing the API among tenants, and what a tenant may see

## The problem

Every limit of the HTTP layer was one counter for all clients. Outside checks of release 0.3.0 found
four ways for one client to take it all:

- 200 unread event streams or reads of an 8 MB job took a node from 115 MiB to 4.3 GiB.
- 16 stalled uploads filled the budget for bodies, and another tenant's submissions were refused.
- Connections were counted only after their TLS handshake, so silent ones used up the descriptors.
- One tenant could take every waiter's place.

## One rule for four limits

A holder may have four times what is still free (`admission/fair_share.py`). The leader's limit on text
already worked so. It needs no count of tenants and no setting.

That rule alone fails where the guilty and the innocent are one holder. A connection in its handshake
has shown no key, and on a cluster without keys everyone is the operator. So a holder at its share first
evicts its own idle claims, the oldest first (`api/capacity.py`).

| option | why not |
| --- | --- |
| A fixed cap for each tenant | It wastes the limit when there is one tenant, and fails when there are many. |
| A cap for each source address | Behind a load balancer there is one address. |
| Only eviction, from the largest holder | Honest readers of a large job on a slow link would evict one another, and a chat that is evicted loses its answer. |
| Only refusal | Strangers that never shake hands would shut out every new connection. |
| Counting a silent upload as stalled | A byte a second defeats it. Progress is counted in pieces of 64 KiB. |

None of these was built. A read is refused when there is no room, since it did nothing. Any other
request has had its effect by the time its reply's size is known, so it evicts at once. An event stream
waits its turn, and reads the job again when it has room.

Counting the replies was not enough. A stream also kept the last version of its job alive while it
waited for the next, and a chat kept its messages, so both now hold only an id and a version.

With 200 unread reads or streams of a 7 MiB job, one node now grows from 84 to 274 MiB, and another tenant's
slowest submission meanwhile took 0.2 s (one run of each).

## A server's words

A server's error quoted the ends of the model's key, and the tenant read them in its job. Jobs that are
already stored hold such words too, so they are removed as a job is read.

The first idea was to hide every word that shares four characters with a configured key. That is an
oracle. A tenant has a server repeat guesses, in a field that it rejects, and sees which are hidden: with
a known prefix, about two jobs for each further character. Hiding by shape (`...`, `***`, mixed letters
and digits) has no oracle, but misses "the key ending in abcd" and a bare host name.

So the rule is an allow list. The first one kept only the names of request fields, and "HTTP 400" was
often all that was left. It now also keeps about 80 words that say what can be wrong with a request.

`routing[].server` needed no secret in the end. A keyed hash of the address would need a key that every
node has and that outlives a rotation. Numbering a job's servers in the order in which it met them gives
the same reply at every node, and tells nothing even of the pool's size.

## A keyed repeat of a flattened chat

Disk format 1 holds a chat as one text, with a digest of the few options that were applied. Submitting
again in the old form after `key_reused` would be the least code, but a deletion between the two tries
would create a flattened job. So a chat carries a second digest, as format 1 would have computed it, and
the comparison flattens the repeat when the stored job has no messages.

## Stopping

A stopping node fails `/readyz`, refuses new waits, and lets those under way finish for 22 s. With several
workers, a caller at one may be waiting for a job that only another can read, so none goes on to stop
until all have drained.
