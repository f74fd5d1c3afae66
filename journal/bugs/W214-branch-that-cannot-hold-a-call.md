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

**Sound calls still lost,** as the next tester (a model) found: 5 of 102 from pydantic and 21 of 188 from zod, whose libraries mend a length or a type. Only a missed pattern asked which members a branch names. Now every misfit does, so the separate count of missed patterns is gone, and a branch also loses to a complete one that names the same members and more. A text is stripped before its greatest length is checked. Patterns that look verbose, or that name UTF-16's surrogates, say nothing.
The same tester found two more faults of that fix. One character beyond ASCII silenced any pattern with a class escape, so "München" fitted `^\d{5}$`. Now it is in doubt only if it matches once each such class takes every character beyond ASCII.
And Rust needed 20 to 70 ms to compile each pattern like `\p{L}{1,150}`, so ten of them ended the checking process at every call: 20 calls took 7 to 13 s. Python reads such a pattern now, unless it repeats a group, and they take 0.4 s.

**Its price.** The two random tests demand the refusal of exactly such calls. That is now an expected failure, and their other cases allow only as many as pass today. On seeds 0 and 1, 18 of 1,303 calls that are invalid for a rival pass, since a union within it excuses them. Of 1,140 calls on six seeds that lack a member wherever they fit, 174 pass. All but three of those have a member that the lacking branch does not name, and the three hold only empty objects. Keeping the separate count would have caught some, but refused a sound map whose values are mended.

**What remains.** A sound call is refused if only its library's mending makes it fit, and another branch that names the same members takes it as it is but wants one more. No schema tells that from a call that lacks the member. It is 7 of zod's 188. A condition is read as the standard has it, so a call is also refused that is sound only once its defaults are filled in or its nulls dropped.
A wrong call passes if it is complete for a rival and has no member of its own branch, or none that the rival lacks and one that only the rival names. So does one that a flag, an engine or rounding might fit to the rival: "Rio" for `^[A-Z]{3}$`, "東京" for `^\d{2}$`, or 1700000000123 as a multiple of 1000. Many patterns that are slow to compile and also repeat a group can still delay a call.
A wrong call also passes if only such a slow check would catch it, as with a lookahead in a pattern that backtracks. So does one whose rival's `format` it resembles, such as "INV-2024-17" for a date: libraries take too many forms of a date to rule that out. Each but the delay has an expected failure.

**Left to the caller,** like other faults: a scalar that an `enum` lists fits whatever else its schema says, a member that any branch describes counts as evaluated, and `$dynamicRef` is not followed.

**Rejected,** by reasoning. A rule for each of the four reported forms would leave `dict[str, int]` and deeper tags. The full validator would refuse "5" for 5, and has no index of tags.

**Test.** `tests/backends/test_unions_and_nullable.py`, and `test_random_unions.py` beside jsonschema and pydantic.
