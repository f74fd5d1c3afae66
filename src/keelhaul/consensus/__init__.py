"""Replicated logs, elections and recovery. No I/O and no clock.

Start with `replica.py`. It returns a `Ready`, and shows a `ReplicaStatus`.

Beside Raft's own terms, this package uses these:

A shard is one replicated log. A row is an ended job, as the archive keeps it.

A stamp is the time at which a heartbeat was sent, on its sender's clock. A peer echoes a stamp to
show that it has received that heartbeat.

An incarnation numbers one start of a node. A serial numbers one write to its disk.

A peer is in reach if messages pass both ways, and up once it has also finished recovering.
"""
