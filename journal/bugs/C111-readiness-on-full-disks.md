# C111: with full disks the wrong nodes were ready, or none was

**Found by** the independent tester of deployment and monitoring (a model).

**How it showed.** With two of three disks nearly full, only the sound node failed `/readyz`. With all three, the chart's Service had no endpoint, so nobody could delete jobs.

**Cause.** A follower counted its own disk as sound. And one probe stood both for "accepts jobs" and for "is worth sending requests to".

**Fix.** A node counts its own disk. `/readyz?ignore=room` passes where full disks are the only cause, and the chart uses it. Release 0.6.0 ignores the query, so the chart still works with its image.

**Tests.** `test_ready_on_full_disks.py` and `test_service_is_empty_on_full_disks.py` in `tests/operations`, and `test_a_nodes_own_full_disk_counts`.
