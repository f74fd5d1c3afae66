# L100: `recover` ignored what a node had set aside when it joined afresh

**Found by** the independent tester of the operator's tools (a model), by reading.

**How it showed.** In a test with such a folder, only the jobs that the node had copied again were recovered.

**Cause.** `recover` looked only in `worker-N`, and not in `worker-N.damaged-*`.

**Fix.** It reads the logs and archives of both. One of another history is refused by name.

**Tests.** `tests/recover/test_made_folders.py`.
