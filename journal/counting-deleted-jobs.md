# Counting deleted jobs alike on every node

## The problem

Reports go on counting a deleted job, but a node that copies an archive gets only the kept rows ([W142](bugs/W142-reports-differ-between-nodes.md)).

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Subtract a job when it is deleted | A caller that deletes each result would get empty reports. |
| Send a segment's sums with its pages | Nodes cut their segments differently, and sums cannot be split at an index. |
| Ask every node for a report, and take the fullest | The count falls once the last old disk is replaced. |
| Leave the figures in the erased frame | An emptied segment's file is cut, and a job in the bucket has no frame. |
| Count a job when its deletion is copied | The node cannot know whether it counted that job before, in a stub's sums or before erasing it ahead of the log. |
| **Keep the figures by the deleted row's index, and send them with that range** | An archive stores each range once, so it counts each row once, kept or not. |

The leader has read the row anyway, so it puts the figures in the `Deleted` record. No other node reads the job or the bucket for them.

We assumed that `omit_defaults` would keep the new field out of other rows. It does not for arrays, and a repair knows a verdict by its bytes, so those of 0.6.0 could no longer have been mended. The stored form now leaves an empty last field out.

## Costs and limits

A batch of deletions takes one more synced write for each file of counts that it touches. That was not timed.

Jobs that were deleted before `finalize` have no such record, so a node that copies their range still leaves them out, until they expire. So it does those in a damaged frame of counts, since no copying of jobs should wait for a report's figures.
