# K56: a sound node was not ready after another began to lag (not reproduced)

**Found by** one run with the fault `slow-links` and seed 74037 ([leads](../leads.md)).

**How it showed.** A node was not ready 12 to 15 s after another began to lag. It had lagged itself just before. The cause is unknown.

**Tried.**

- `keelhaul chaos --fault slow-links --seed 74037 --duration 120` had 16 faults on three nodes, and passed all 31 checks. The first run's other options were not recorded, so its schedule may have differed.
- Of three real nodes under a light load, one lagged both ways for 12 s. Then its links were mended, and another lagged for 18 s. The lags were 0.4, 1 and 2 s,
  each in three orders of leader and follower. In all nine, both other nodes were ready at every poll, five a second.

**Test.** None, since nothing failed.
