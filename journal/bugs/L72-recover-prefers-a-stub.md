# L72: `recover` preferred a dead stub to the text in another backup

**Found by** the independent tester of the bucket (a model).

**How it showed.** The restored backup had a stub whose upload had expired, and the `--from` backup had the text. Five of five jobs answered 404.

**Cause.** Only gaps were filled, and a stub counted as holding its range.

**Fix.** If any folder has text in a stub's range, the stub is set aside, the text is stored, and the stub fills only what is left. After a crash between those steps it does that as a stray. The node uploads nothing again, and drops that text once it has read it back.

**Tests.** `tests/bucket/test_recover_prefers_a_stub.py`, `tests/recover/test_made_folders.py`.
