# C123: a part that was cut short killed threads

**Found by** the independent tester of the bucket (a model).

**How it showed.** Six threads died in 25 s, and reads of sound uploads got 503.

**Cause.** obstore panics if one of the ranges that it has joined begins past the object's end.

**Fix.** The client joins ranges itself. A short reply then fails the row's check, like any damage.

**Tests.** `tests/bucket/test_short_object_kills_thread.py`, `tests/bucket/test_only_copy.py`.
