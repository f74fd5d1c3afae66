# W208: a call that lacked required members passed in a union

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A loose tool took `Transfer | Balance` or `Transfer | SomeEnum`, as pydantic writes them. `{"kind": "transfer"}`, with no amount, got 200.

**Cause.** Only a branch's own `type` was read, so a `$ref` to a string, or an object with another tag, fitted and lacked nothing.

**Fix.** A branch is read through `$ref`, `allOf` and inner unions. It is set aside if its type or `enum` rules the value out, or if it rules out a member's value that another branch lists. Setting it aside for any unlisted value was rejected: a whole call with a misspelt unit would be judged by the wrong branch.

**Test.** `tests/backends/test_unions_and_nullable.py`.
