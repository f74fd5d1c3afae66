# C145: a `repartition` behind a closed port can stay unfinished

**Found by** the independent tester who recorded clients' requests (a model).

**How it showed.** Nodes were replaced or restarted while the new port was closed. Once it was open the growth still waited, and blocked `reconfigure`.

**Cause.** A log that is being founded recovers by the usual rules once its founders' disks or processes are gone, and a growth cannot be called off.

**Open.** Calling it off, or founding its logs again, changes the rules of consensus, and must go through the Spin model first. No fix has been tried.

**Tests.** `tests/membership/test_growth_never_ends.py`.
