# Writing a lost upload again

## The problem

If the bucket lost one object, its jobs could be neither read nor deleted, and the feed stopped there ([B92](bugs/B92-lost-upload-blocks-for-good.md)).
The only way on was to lower the retention, which gave up every older job too.

## Options

Only the last was built. This is no hot path, and nothing was timed.

| option | verdict |
| --- | --- |
| A new upload, with a record that it replaces the old | Stubs and backups name the old one, so each read would need a table of replacements that older backups lack. |
| The same objects, byte for byte | Rows may have been deleted since, and two nodes may have packed a job differently. A row's nonce is its place, so other bytes there would break the cipher. |
| A record that gives an upload up | Nodes cut their segments at different places, so some would serve jobs that others deny. |
| **The same name and key, with new parts and a new index** | No stub, record or backup changes. Giving up is the same work with fewer rows. It takes every row that any node has, so the nodes agree. |

## Why it is safe

These rules are tested, but are not in `spec/bucket.pml`.

| danger | rule |
| --- | --- |
| A deleted job returns from a peer that lags | The leader waits until its archive has every deletion so far, and leaves those rows out. |
| A job is erased meanwhile | The index's version is read before that wait, and the new index is written on that condition. If the old index can be read, only its rows are taken, since erasing any other would not change it. |
| A try dies, and its parts keep text that is deleted later | An upload with surplus parts counts as incomplete, and no erasure in it is reported done. |
| A deposed leader removes its successor's parts | It removes only what it listed before its own index was written. Whoever wrote those can no longer finish. |
| Two tries use one nonce | Rows in new parts carry random ones. |
| A mistyped `url`, or a rehearsal | Nothing is written without the `home` object, or before `adopt-bucket`. |

Each erasure now takes two more requests, and each look for an upload one. An open index is read again after a minute, since nothing tells a node that it was replaced.

Parts whose index is lost were not salvaged at first, because only the index says where their rows end. [L79](bugs/L79-lost-index-loses-parts.md) found a way.
