# C127: quoted closing tags in a long line froze nodes

**Found by** the independent tester of costly inputs (a model).

**How it showed.** An output of 900 kB silenced two nodes for a minute.

**Cause.** The whole line was searched for each of 62 tags, and a live stream did that again for each new one.

**Fix.** Marks are paired within 2,048 characters. A first version just cut the line there, which spoiled the pairing and let reasoning through. So in a longer line only the last tag can end the block. A live stream that keeps quoting the tag is held until its end.

**Test.** `tests/backends/test_replies_in_doubt.py`.

**Cost.** Such a stream's answer comes all at once.
