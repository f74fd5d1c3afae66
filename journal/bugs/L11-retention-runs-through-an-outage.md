# L11: jobs expired unread during an outage

**Found by** a reading of the project's own docs (a model).

**How it showed.** The log's clock runs on while no machine reboots, so a job could expire the moment that the cluster
came back.

**Cause.** Only jobs whose commit came late were held back.

**Fix.** After an outage nothing expires for as long as it lasted, at most `retention_s`. That is one more of the
holds that `Expired` records already carry.

**Test.** The last in `tests/contract/consensus/test_real_restarts.py`, and `tests/jobs/test_expiry.py`, whose upper bound now
allows for the pause.

**Cost.** Jobs may take disk space for up to one more retention after an outage.

**Options.** Stopping the clock would delay time-outs too. Holding from the last expiry would let repeated outages
stop expiry for ever, so the hold begins at what would have expired when the outage began.
