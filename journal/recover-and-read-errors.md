# `recover` and read errors

## The problem

`recover` closes gaps and replaces logs, which cannot be undone. Its readers pass over what they cannot read, so a read error looked like a loss ([L70](bugs/L70-recover-gives-up-a-log.md), [L71](bugs/L71-repeated-recover-gives-up.md)).

## Options

| option | verdict |
| --- | --- |
| Read the files again afterwards, as 0.6.0 did | It misses an error that has passed by then. |
| Require the second phase to find what the first did | An error may strike both, and a disk that has got better would block the repeat. |
| Have every reader return its errors | There are about ten, in four disk formats, and the next one would forget. |
| Refuse on any error | One bad sector would need `--force`, though another folder has those jobs. |
| **Note each error where readers ask whether it is one, and also read the files again** | Chosen. The second check covers SQLite's own reads of old catalogs. |

An error in a log is always refused, and so is one that has passed. A lasting one in an archive is let through only if no gap is left and the log beside it is whole, since an archive may otherwise reach further than anything shows.
The second phase now gathers again, so it reads the recovered archive a second time. That was not timed on a large one.

## Other leads about `recover`

| lead | outcome |
| --- | --- |
| It ignores `worker-N.damaged-*` | [L87](bugs/L87-recover-ignores-set-aside-workers.md). |
| An older backup's addresses hide a live majority | [L88](bugs/L88-recover-overlooks-a-live-majority.md). |
| A `--from` folder that is converting gives a false gap for each deleted job | Read, and left. Closing a gap keeps every row that any folder shows, so the report is only too gloomy. |
| A refused run has already saved the identity as format 4 | Read, and left. Gathering converts the archive, which an earlier release must not open. |
| A repeat as root leaves root's files | Read, and left. The node cannot open them until their owner is changed, and nothing is lost. |
| A power loss just after root's run may undo its changes of owner | Read, and left, for the same reason. |
| Only identities say how many partitions there are | [L103](bugs/L103-recover-misses-partitions.md). |
| A `--from` backup is not checked against its `backup` file | [L107](bugs/L107-cut-backup-passes-for-whole.md). |
| A learner whose change was called off has an emptied identity | By reading, it can now be given with `--from`, as in [L74](bugs/L74-recover-needs-the-identity.md). |
