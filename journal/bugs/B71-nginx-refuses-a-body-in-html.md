# B71: nginx refused a body over 64 MiB in HTML

**Found by** a tester or developer of 0.5.0 (a model), as a lead.

**How it showed.** The 413 had no `code`.

**Cause.** `deploy/nginx.conf` had no page for that error.

**Fix.** It answers with the problem `too_large`, as a node does.

**Test.** `test_a_body_that_is_too_large_for_the_proxy_gets_the_usual_error` in `tests/contract/operations/test_behind_nginx.py`
failed before the fix.

**Cost.** None. What nginx refuses before it has chosen a location, such as an overlong request line, is still in HTML.
