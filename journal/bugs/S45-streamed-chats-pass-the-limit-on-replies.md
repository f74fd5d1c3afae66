# S45: streamed chats passed the limit on unread replies

**Found by** the independent tester of clients and tenants (a model).

**How it showed.** 2,000 callers who did not read an answer of 0.9 MiB took a node to 1,230 MiB.

**Cause.** A stream's end was sent even if its memory was refused. A stream also kept the job's output, and all the
text that it had sent.

**Fix.** Such a stream ends in `outcome_unknown` and names its job, as an unstreamed chat does. It keeps only a
hash of what it sent.

**Test.** `test_a_stream_with_no_room_for_its_answer_names_its_job`, which failed before the fix. One run of the
tester's script then peaked at 537 MiB.

**Cost.** None.
