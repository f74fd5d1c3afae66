# W77: a live repeat streamed a draft that was then discarded

**Found by** two independent testers (models), by reading.

**How it showed.** A keyed chat was sent as not live, and repeated live. Its first attempt broke, and the repeat
ended in `stream_superseded` with no process lost.

**Cause.** The repeat's own `live` decided whether drafts were sent, but the stored job's decides whether an
attempt may be replaced.

**Fix.** Drafts are sent only if both are live.

**Test.** `test_a_live_repeat_of_a_chat_that_is_not_live_gets_only_committed_text`, which failed before the fix.

**Cost.** Such a repeat gets its text only at the commit. A job as workers pass it on has one more field.
