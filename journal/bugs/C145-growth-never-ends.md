# C145: a `repartition` behind a closed port can stay unfinished (partly open)

**Found by** the independent tester who recorded clients' requests (a model).

**How it showed.** Nodes were replaced or restarted while the new port was closed. Once it was open the growth still waited, and blocked `reconfigure`.

**Cause.** A log that is being founded recovers by the usual rules once its founders' disks or processes are gone, and a growth cannot be called off.

**Fix.** Before a growth is ordered, every node listens on its new ports and shakes hands on those of each node that it is connected to. A closed way is named, and nothing begins. This needs a finalized cluster.

**Still open.** The port may close just after that trial. We weighed two cures and built neither. Treating every disk as current until the generation begins is unsafe: a node could forget a vote, and later acknowledge jobs for a deposed leader. Calling the growth off needs every process to shed partitions, and a way to tell an abandoned log on an old disk from its successor.

**Tests.** `tests/contract/membership/test_growth_never_ends.py`.
