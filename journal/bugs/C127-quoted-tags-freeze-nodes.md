# C127: quoted closing tags in a long line froze nodes

**Found by** the independent tester of costly inputs (a model).

**How it showed.** An output of 900 kB silenced two nodes for a minute.

**Cause.** The whole line was searched for each of 62 tags, and a live stream did that again for each new one.

**Fix.** The work is estimated first, and a text that would need too much is no answer. Pairing marks only near each tag was tried first, and was wrong (W160). A live stream that keeps quoting the tag is held until its end.

**Test.** `tests/backends/test_replies_in_doubt.py`.

**Cost.** Such an output is retried. Such a stream's answer comes all at once.
