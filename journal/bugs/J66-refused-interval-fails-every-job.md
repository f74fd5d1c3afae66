# J66: a server that refused `stream_interval` in an unusual way failed every job

**Seen.** After one good answer, a server that met the field with 403, 404, 503 or a reset got it on every retry, and five jobs of five failed. No release had this.

**Cause.** We stopped asking only after the failures that we expected a refusal to look like.

**Fix.** Any failure before text stops the asking, and so does a later one at a server that has never heeded the field. Such a server also gets the field in only one unanswered request at a time,
which covers one that hangs. Any 4xx but 429 is resent without it. The tests are in `tests/backends/test_stream_intervals.py`.
