# C112: `--vouch` left out the partitions of a missed growth

**Found by** an independent tester of the core (a model).

**How it showed.** A bare majority stayed unready after a true vouch, and advised another.

**Cause.** The vouch covered only the partitions in the saved identity.

**Fix.** It covers those that the process opens later too. A current disk that lacked a partition has never voted in it. A disk that is not among its founders has no log there, and recovery ignores a vouch for that.

**Tests.** `tests/contract/membership/test_vouch_during_a_growth.py`.
