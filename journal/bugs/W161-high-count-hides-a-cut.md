# W161: a count past the limit hid a cut

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** A gateway that counts anew gave 109 for a text cut at 100, and said `stop`. No release had it.

**Cause.** W133's first fix took any count well past the limit for proof that the limit had not ended the text.

**Fix.** Only reasoning, or more chunks than the limit, excuses such a count.

**Test.** `tests/backends/test_replies_in_doubt.py`.

**Cost.** Hidden reasoning with no count of its own still makes a whole answer `length`.
