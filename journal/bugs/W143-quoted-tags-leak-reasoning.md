# W143: reasoning that quoted its closing tag was committed

**Found by** the independent tester of costly inputs (a model).

**How it showed.** Two quoted tags in one line ended the block at the first. So did one, if the limit then cut the reasoning.

**Cause.** Marks were paired only up to the next tag. And if all tags looked quoted, the first was used anyway.

**Fix.** Marks are paired over the line. A quoted tag is used only if it is the only one and the model ended the text itself.

**Test.** `tests/backends/test_replies_in_doubt.py`.

**Cost.** A live stream whose reasoning ends in a line of over 20,000 characters is held until its end.
