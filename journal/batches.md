# OpenAI's Batch and Files, which are not built

The aim was a thin layer on background jobs, in which a batch of 50,000 lines or 200 MB survives a node's death. Reading the code showed three parts that are not thin:

| part | what stands in the way |
| --- | --- |
| A file of 200 MB | A body has at most 8 MiB, and is read whole. An upload would have to stream its multipart body into a chain of stored pieces, under the limits on memory and time that `api/call.py` keeps. |
| Submitting the lines | That outlasts one request. A key for each line makes a repeat safe, but nothing takes the work up again after its process has died, unless a client polls. It needs a task of some leader's, driven by a committed record. |
| Retention | It is a day by default, as is a batch's window. The file and the first answers could expire before the last line has run, so something must hold them, as shared text is held. |

Each line's job could carry the batch's tag, which gives cancelling and erasing. Its counts need a sum by tag, or each poll lists 50,000 jobs.
Until then, `keelhaul submit` and the feed of ended jobs run a batch in Keelhaul's own format.
