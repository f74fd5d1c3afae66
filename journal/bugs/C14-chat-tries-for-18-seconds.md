# C14: a chat's status line came after 18 s

**Found by** the tester who checked a record of clients' requests against every promise (a model).

**How it showed.** It did so while most disks could not save.

**Cause.** A chat tried its submit three times, each with its own limit.

**Fix.** All its tries share the 9 s of any change.

**Test.** `test_a_chats_tries_share_one_limit` in `tests/api/test_shared_limits.py`.

**Cost.** None.
