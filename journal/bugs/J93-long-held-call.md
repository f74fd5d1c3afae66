# J93: a live chat failed for silence while its server wrote a long call

**Found by** the independent tester of public bug reports (a model).

**How it showed.** A parser held a call back for 130 s, and the server sent only a rising count each second. The chat failed after 120 s.

**Cause.** Empty chunks count as progress only if they come under 0.8 s apart, since proxies send slower ones to keep a connection open.

**Fix.** A count of output tokens that rises, up to `max_tokens`, is progress.

**Test.** `tests/contract/backends/test_long_held_call.py`.

**Cost.** A server that shows nothing at all for 120 s still looks hung.
