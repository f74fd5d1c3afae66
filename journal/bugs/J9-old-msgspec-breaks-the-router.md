# J9: an allowed msgspec made `[1] See the note.` break the router

**Found by** the first independent review of routing (a model).

**How it showed.** Every running step restarted twice, and the job failed.

**Cause.** Before 0.21, msgspec's decoding error is no ValueError. That was checked on 0.20.0 and 0.21.0.

**Fix.** The project requires 0.21.

**Test.** `test_the_allowed_msgspec_raises_value_errors` in `tests/routing/test_lowest_versions.py`.

**Cost.** None that was seen.
