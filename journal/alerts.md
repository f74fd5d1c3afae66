# One list of alerts

## The problem

With every large server answering 500, `keelhaul status` said "Nothing needs attention" and no shipped
alert fired. Three places each decided what was wrong: Python for `status`, PromQL for the alerts, and
the dashboard's own thresholds. The first two counted only `down` servers. None could see that a node
had missed a reload, since no node knew another's settings.

## Options

| option | why not, or what it costs |
| --- | --- |
| Add the missing cases to each of the three | The next case would again reach only one of them. |
| Keep the rules in PromQL, and have `status` evaluate them | It needs a PromQL engine and a store of samples in every node. |
| **Decide in the nodes, and export the decision as `keelhaul_alert`** | Each process must remember its last minute, and a scrape must ask the whole cluster. |

The third was built. A process keeps a copy of its counters every 5 s, 13 copies in all, and reports
the difference. That also lets a freshly opened dashboard show the last minute. The Prometheus file
went from twelve rules to five, of which three cover what a node cannot say about itself.

## Smaller decisions

- **Settings that differ.** Each process reports a digest of its keys, models, workflows and retention,
  with how long it has had each. Two processes have differed for at least as long as the younger of
  their versions is old, so no node needs to remember what the others said. The first version grouped
  only the nodes whose version was 10 s old, and so left a node that had been reloaded a moment later
  out of the message. The test on a real cluster caught that.
- **Counting servers.** Several nodes watch one server, so summing `keelhaul_servers` counted it several
  times. Fractions (a third from each of three watchers) would sum rightly but read oddly. One node now
  counts them all, and the others give 0.
- **Percentiles.** One job of 125 s showed as "p99 about 298 s", because it was spread over the bucket
  from 120 to 300 s. Finer buckets would shrink the error and triple the series. Keeping each bucket's
  sum makes a lone value exact, at one addition for each observation.
- **Renewing certificates.** Loading a new certificate into the listening socket's context looked
  simplest. But OpenSSL keeps one certificate for each type of key, so a move from RSA to an elliptic
  curve could leave the old one in use, and a failed load leaves the context half changed. A reload
  builds new contexts, rehearses a handshake between them, and the listening context defers to them.
