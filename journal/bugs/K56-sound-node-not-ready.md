# K56: a sound node was not ready after another began to lag (not reproduced)

**Found by** one run with the fault `slow-links` and seed 74037 ([leads](../leads.md)).

**How it showed.** A node was not ready 12 to 15 s after another began to lag. It had lagged itself just before. The cause is unknown.

**Tried.**

- `keelhaul chaos --fault slow-links --seed 74037 --duration 120` had 16 faults on three nodes, and passed all 31 checks. The first run's other options were not recorded, so its schedule may have differed.
- Of three real nodes under a light load, one lagged both ways for 12 s. Then its links were mended, and another lagged for 18 s. The lags were 0.4, 1 and 2 s,
  each in three orders of leader and follower. In all nine, both other nodes were ready at every poll, five a second.
- The sighting was on a crowded machine, so four runs of that fault had one core for nodes, servers and clients, with `--workers 1 --load 0.3`. Seeds 74037 and 1 had three nodes, and seed 2 had five and ran twice.
  In their 50 faults no check of readiness broke. The first run of seed 2 shared its core with other tests, its clients lagged by 2 s, and it broke `always_answered` 31 times (10.1 to 11.0 s in the four that were printed), as in C82. Alone it passed all 31 checks.

**Test.** None, since nothing failed.
