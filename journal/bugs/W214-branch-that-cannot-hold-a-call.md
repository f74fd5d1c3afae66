# W214: a branch that could not hold a call excused its missing members

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** `{"kind": "transfer"}`, with no amount, got 200 for `Transfer | History` where History is closed, for a rival whose tag is optional, and for `list[Transfer] | list[str]`.

**Cause.** The fix to [W208](W208-required-in-a-union.md) read only a branch's own type and direct tags. Any other branch that lacked nothing excused the call.

**Fix.** Where several branches are left, each is given a count of the parts of the value that it rules out, at any depth: by type, listed values, bounds and forbidden members. The call is judged by those with the least. A valid value has a branch with none, so it always passes. What a library may convert, such as "5" for 5, "eur" for "EUR" or null for a member left out, is not counted.

**Not read.** `pattern`, `format`, `multipleOf`, `not` and the like rule no branch out, since they can take any time on the event loop.

**Rejected,** by reasoning. A rule for each of the four reported forms would leave `dict[str, int]` and deeper tags. The full validator would refuse "5" for 5, and has no index of tags.

**Test.** `tests/backends/test_unions_and_nullable.py`, and `test_random_unions.py` beside jsonschema and pydantic.
