# W214: a branch that could not hold a call excused its missing members

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** `{"kind": "transfer"}`, with no amount, got 200 for `Transfer | History` where History is closed, for a rival whose tag is optional, and for `list[Transfer] | list[str]`.

**Cause.** The fix to [W208](W208-required-in-a-union.md) read only a branch's own type and direct tags. Any other branch that lacked nothing excused the call.

**Fix.** Where several branches are left, each is given a count of the parts of the value that it rules out, at any depth: by type, listed values, bounds and forbidden members. The call is judged by those with the least. A valid value has a branch with none, so it always passes. What a library may convert, such as "5" for 5, "eur" for "EUR" or null for a member left out, is not counted.

**Second fix.** At first `pattern`, `format`, `multipleOf` and `not` ruled no branch out. Three of them can take any time, so a call whose branch depends on one goes to the checking process, which reads them as it does in a loose `response_format`.
A `format` is not read by the standard, since pydantic takes "2024-03-05 10:00" for a `date-time`, and that sound call would then lose to a rival that lacks everything. It rules out only a text without any mark of the format, such as a date's digits.

**The cost.** Such a call waits for the checking process, as a strict tool's does.

**Not read.** `propertyNames`, `patternProperties`, `uniqueItems`, `contains` and `if` rule no branch out. Libraries convert keys and drop repeats, so the first three would refuse calls that they take.

**Rejected,** by reasoning. A rule for each of the four reported forms would leave `dict[str, int]` and deeper tags. The full validator would refuse "5" for 5, and has no index of tags.

**Test.** `tests/backends/test_unions_and_nullable.py`, and `test_random_unions.py` beside jsonschema and pydantic.
