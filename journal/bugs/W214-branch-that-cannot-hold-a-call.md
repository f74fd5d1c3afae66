# W214: a branch that could not hold a call excused its missing members

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** `{"kind": "transfer"}`, with no amount, got 200 for `Transfer | History` where History is closed, for a rival whose tag is optional, and for `list[Transfer] | list[str]`.

**Cause.** The fix to [W208](W208-required-in-a-union.md) read only a branch's own type and direct tags. Any other branch that lacked nothing excused the call.

**Fix.** Where several branches are left, each is given a count of the parts of the value that it rules out, at any depth: by type, listed values, bounds and forbidden members. The call is judged by those with the least. A valid value has a branch with none, so it always passes. What a library may convert, such as "5" for 5, "eur" for "EUR" or null for a member left out, is not counted.

**Second fix.** At first `pattern`, `format`, `multipleOf` and `not` ruled no branch out. Three of them can take any time, so a call whose branch depends on one goes to the checking process, which reads them as it does in a loose `response_format`.
A `format` is not read by the standard, since pydantic takes "2024-03-05 10:00" for a `date-time`, and that sound call would then lose to a rival that lacks everything. It rules out only a text without any mark of the format, such as a date's digits.

**The cost.** Such a call waits for the checking process, as a strict tool's does.

**Third fix.** `propertyNames`, `patternProperties`, `uniqueItems`, `contains` and `if` still ruled no branch out, nor did `dependent...`, `unevaluated...`, `additionalItems` or a listed object. Each is now read with the same allowance for conversions, so the key "1" fits an enum of integers. A member that one of them requires is looked for outside a union too.
A `then` holds only if its condition certainly does, and an `else` only if no conversion would meet the condition.
Pydantic drops a set's repeats, so `{"tags": ["a", "a"]}` must not lose to a rival that lacks everything. A repeat decides only if the call has a member that just the lacking branch names.

**What failed.** With `properties` and `patternProperties` on one member, a recursive schema took exponential time, so every verdict is now remembered. A batch of 600 items with 50 conditions each took 0.70 s of the 0.49 s that its check may have. A short cut for tags made that 0.31 s. With 150 conditions each it takes 0.6 to 0.8 s, where it took 0.46 s, of 0.51 s.

**The second fix refused sound calls,** as a tester (a model) found: 14 of 26 that pydantic takes, and that 0.6.0 passed. Python's `\w` lacks Hindi's marks, a schema shows no flags or stripping, 0.1 + 0.2 is no exact multiple, and Python's engine backtracked on `^(\w+\s?)+$` until the check's time was up.
Now a pattern is missed only if the stripped text misses it under the flags `i`, `m` and `s` too, and `\w` and its kin say nothing beyond ASCII. Rust's linear engine reads what it can. A missed pattern favours only a branch that names one of the call's members, and a multiple may be off by a billionth.
A check that still runs out of time is made again without patterns and conditions. To pass the call at once, as the tester proposed, would have undone [W145](W145-required-member-unchecked.md).

**What remains.** A wrong call passes if only such a slow check would catch it, as with a lookahead in a pattern that backtracks. So does one whose rival's `format` it resembles, such as "INV-2024-17" for a date: libraries take too many forms of a date to rule that out. Each has an expected failure.

**Left to the caller,** like other faults: a scalar that an `enum` lists fits whatever else its schema says, a member that any branch describes counts as evaluated, and `$dynamicRef` is not followed.

**Rejected,** by reasoning. A rule for each of the four reported forms would leave `dict[str, int]` and deeper tags. The full validator would refuse "5" for 5, and has no index of tags.

**Test.** `tests/backends/test_unions_and_nullable.py`, and `test_random_unions.py` beside jsonschema and pydantic.
