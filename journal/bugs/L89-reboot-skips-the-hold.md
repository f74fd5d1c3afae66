# L89: jobs expired at once after an outage with a reboot

**Found by** the independent tester of upgrades and upkeep (a model).

**How it showed.** After 25 s down, five jobs near their expiry were gone within 14 s.

**Cause.** The log's clock stands still while every machine is off, so expiry saw no outage.

**Fix.** After a reboot, the age of the log's files says what the clock should read. A leader holds expiry back by what the clock has missed, in the `holds` that 0.6.0 already knows. Holding for a whole `retention_s` needs no wall clock, but would double a single node's disk after each reboot.

**What remains.** The estimate is in memory until the first `Expired` record, so a leader whose process started twice since the reboot lacks it. A wall clock that went back shortens the hold. No job goes before `retention_s` in either case.

**Test.** `tests/contract/storage/test_reboot_skips_the_hold.py`, `tests/jobs/test_expiry.py`.
