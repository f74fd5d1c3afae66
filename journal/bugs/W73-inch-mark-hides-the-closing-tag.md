# W73: an inch mark made the closing tag look quoted

**Found by** the independent tester of the fixes to answers (a model), as a lead.

**How it showed.** With no opening tag, `It is 5" long.</think>The rod is 5" long.` was committed whole. An
answer that showed the tag in a code fence was cut there, if the fence ended straight after the code.

**Cause.** Any two quotation marks around the tag were a quotation, and only a fence on a line of its own
ended code.

**Fix.** A mark straight after a digit opens no quotation. A fence that began a line may end straight after
its code.

**Test.** `test_only_a_leading_reasoning_block_is_cut` in `tests/backends/test_output_check.py`, whose two
cases failed before.

**Cost.** None.

A line with backticks on both sides of the tag still counts as quoted, even if each only mentions a fence. It
cannot be told from inline code, and the contract calls that text.

The first version took any mark after a digit for inches, and so cut `u8"</think>"`. The next tester found that. A
space or punctuation must now follow the mark.

The second version dropped one of two inch marks, and so opened a quotation. The rule can now only close one.

A mark that ended the reasoning, as in `gives 6"</think>It is 6" long.`, still opened a quotation, as a later tester saw. It no
longer does if its number is a word by itself. Two more cases in the same test failed before that.
