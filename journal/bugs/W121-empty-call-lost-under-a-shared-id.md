# W121: a tool call with `{}` vanished where all calls had one id

**Found by** a tester (a model), as what [W72](W72-repeated-call-runs-twice.md) left.

**Cause.** `{}` and then other arguments under one id counted as one call, even if the rest of the reply showed that its ids mean nothing.

**Fix.** Such a reply is no answer.

With no further call, the reply is byte for byte that of a server which begins each call with `{}`. Refusing it would fail every call of a tool with only optional
arguments there, to guard against a server that misuses ids. So that case is now in the fault model.

**Test.** `test_an_id_that_several_calls_share_does_not_make_an_empty_call_vanish`.
