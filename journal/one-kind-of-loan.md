# One kind of loan

## The problem

After a `repartition`, new partitions lent slots to their parent by a mechanism of its own: one share for all models, which each side polled and applied by itself. J84 came from the one share, and part of B113 from the two sides' disagreeing.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| A share for each model, polled for ever | The sides still disagree whenever the share rises, or they cannot reach each other. |
| No loan after a growth | [That cost](more-partitions.md) three to five points of misses. |
| Ask as a wide job does | A lender keeps two slots for each of its jobs, so under load it would lend nothing. |
| **One more need in the usual plea** | A slot is used only once granted, and the second mechanism goes. |

The leader keeps jobs packed, and cannot tell which models they need. So while a loan is wanted, its pings ask executors for their steps by model.

## Costs

- The parent has only its new share until its first pleas are answered.
- No such loan is made until an upgrade from 0.6.0 is finalized. A parent of 0.6.0 that still has earlier jobs goes on using slots that an upgraded partition no longer leaves to it.
- The misses during a growth under load were not measured again.
