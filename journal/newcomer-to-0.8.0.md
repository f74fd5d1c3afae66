# Following the manual of 0.8.0 as a newcomer

Can somebody who has read only the manual install Keelhaul, connect an agent and run the cluster? A model that had not seen the source tried, on three nodes and two cores. Each step ran once.

## What worked

| step | result |
| --- | --- |
| Installing from a wheel and from a git URL, each with and without a compiler | All four install. The C module is there only with a compiler. |
| `keelhaul demo` from each | All exit 0 with no job lost. They missed 25 to 37% of jobs, but shared the cores with everything below. |
| OpenAI's and Anthropic's SDKs | Sessions, streams and the adapter work on the simulator and on llama.cpp. Tool round trips work on llama.cpp. |
| `kill -9` of the client's node in mid-stream | OpenAI's SDK read the job's exact text through the adapter. |
| A tenant's bill, across that kill | 183 prompt and 188 output tokens, exactly what three APIs and a batch had told the client. |
| Erasing one person's tag | 14 jobs went, among them a follow-up response and a batch's files. Four minutes later, a scan of the nodes' folders that decompressed their records found the name nowhere, and a kept job's text three times. |
| Restarts, in turn and all at once | In turn, an idle node took 6 to 8 s. |
| The upgrade from 0.7.0, without systemd | 8 ended jobs kept their outputs and keys, and 8 running jobs completed. A node that was left out on purpose was named. |

## What misled, and was changed

- **The first key.** `keys create` said to use `keelhaul apply`, which refused the file for lacking `cluster.secret`, and said the same once the file had one. The manual said to restart the nodes, but a node that is restarted alone with a secret cannot rejoin. All nodes must take it together, and no `apply` is needed. Both messages and the manual now say so. Reloading every node at once works too, but cannot read a new `env:` secret, so they name only the restart.
- **A base URL with `/v1` missing or doubled** got only "no such endpoint". The 404 now says which way to correct it.
- **A peer port given as the URL** printed the peer's greeting as escaped bytes. The client now asks for the `api` address.
- **Billing.** A stream whose caller hung up after about 70 tokens counted wholly as discarded. An operator saw 132 cached tokens where the tenant saw 0. The manual said neither.
- **Smaller gaps in the manual:** installing with pip; giving llama.cpp a template with tools; `--tenant` when erasing; a required tool call that `max_tokens` cuts off; a quota's `Retry-After` of 86 s; and a sound batch's own records, which are listed as `failed`.

## What was left

Erasing a mistyped tag or tenant prints "Erased 0 jobs" and exits 0. A repeat of a correct erasure looks the same and must succeed, so the manual says to read the count.
