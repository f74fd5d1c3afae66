# C133: a bad block in a journal stopped a node's archive

**Found by** the tester of the fixes to storage after 0.6.0 (a model). Never released.

**How it showed.** Every new job got `busy`, and deleted text stayed.

**Cause.** Since L69, an erasure first completes the journal. That failed each time, before the sealing that would have dropped the journal.

**Fix.** That erasure waits for the sealing, and nothing else waits for it.

**Test.** `test_a_journal_that_cannot_be_completed_holds_up_no_erasure_for_good` in `tests/disk/test_replacing_before_discarding.py`.
