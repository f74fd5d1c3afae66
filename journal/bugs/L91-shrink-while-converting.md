# L91: a shrink during a conversion counted a repair that was only in memory

**Found by** the tester of the fixes to storage after 0.6.0 (a model). 0.6.0 has it too.

**How it showed.** One job was damaged in the old files of the node that was to remain. After `Done` and a restart, it answered 503.

**Cause.** A peer's copy of a row that is yet to be converted waits in memory for its turn. The audit read it back from there.

**Fix.** No audit passes until the conversion has ended, so such a change may take that much longer.

**Test.** `test_no_audit_passes_until_it_has_ended` in `tests/storage/test_converting.py`.
