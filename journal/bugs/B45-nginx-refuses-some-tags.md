# B45: some tags could not be erased through nginx

**Found by** the independent tester of the fixes to requests (a model), as a lead.

**How it showed.** nginx itself answered 400 for a tag with a NUL or a leading `../../../`.

**Cause.** It decodes and normalizes a path before it reads any setting.

**Fix.** The two tag calls are also at `/v1/tagged?tag=`, and the client sends such tags so. Refusing them at submit
would not help the jobs that have them, and a tag may be any text.

**Test.** `test_any_tag_can_be_cancelled_and_erased` in `tests/contract/operations/test_behind_nginx.py`, which failed
before the fix.

**Cost.** Two more routes.
