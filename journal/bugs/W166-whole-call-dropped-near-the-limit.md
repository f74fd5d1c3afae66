# W166: a whole tool call was dropped when reasoning brought the count near the limit

**Found by** the independent tester of the fixes to answers (a model).

**How it showed.** A provider counted 12 tokens and, apart, 250 of reasoning, under a limit of 256. The caller got `length` and no call. No release had this.

**Cause.** A sum of up to 8 past the limit was taken for a cut, which allows for servers that decode several tokens at once.

**Fix.** That allowance is not made if the reasoning is counted apart and the last call's arguments are a closed object with members. A sum of exactly the limit is still a cut.

**Test.** `tests/contract/backends/test_counts_on_a_node.py`.

**Cost.** None.
