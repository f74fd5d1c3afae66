# W72: a tool call that the server repeated became two

**Found by** the independent tester of the fixes to answers (a model), as a lead.

**How it showed.** A server that ended a call by sending all of it again, with no id or under a new index,
gave two valid calls, so a client would run the tool twice. With no name either, the two copies were joined
into invalid JSON. So was a call that began with `{}`. Other projects' issue threads report the repeats from
gateways and from LocalAI.

**Cause.** The fix of W39 knew a repeat only by the same id, index, name and bytes.

**Fix.** A whole object that equals the call's arguments is a repeat, unless it comes as another call would:
with an id of its own, or whole and without an id like the first. A lone `{}` gives way to arguments that
follow it in the same call.

**Test.** `test_a_call_that_is_sent_again_or_begins_empty_is_one_call` in
`tests/backends/test_agent_calls.py`. It failed before.
`test_a_model_may_make_the_same_call_twice` is the control.

**Cost.** A server that gives every call one id cannot make the very same call twice in one answer. Nothing in
its stream tells that from a repeat.

The next tester found repeats that the first version missed: with sorted members, a final newline, or the header
sent again. It also merged two real calls whose id was the tool's name, and lost a real `{}` call. Those cases
are in the tests now. `{}` gives way to a named fragment only if that has the same id, or the tool needs arguments.

With one real id, `{}` and then other arguments are still one call. A server that gives all calls one id and one
index would lose the first, but nothing in its stream shows that.
