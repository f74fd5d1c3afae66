# B1: a planned restart failed chats behind nginx

**Found by** the first independent review of the operator's tools (a model).

**How it showed.** 29 of 121 got a stopping node's 503.

**Cause.** nginx passed on only reads and submits.

**Fix.** It passes any request on after a 503.

**Test.** `test_a_planned_stop_fails_no_chat` in `tests/contract/operations/test_behind_nginx.py`.

**Cost.** None.
