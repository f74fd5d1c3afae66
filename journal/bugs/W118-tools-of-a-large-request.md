# W118: a large request's tools were refused, or not shown

**Found by** an independent tester (a model), before any release.

**How it showed.** With 8 KiB or more of input and tools, a step with a `tool_choice` that needs tools got a 500, and `?include=request` left out every step's tools.

**Cause.** Tools go in the frames, so they are taken out of the head's steps. Copying a client's step ran its checks again, and the request was shown with the head's steps.
The tests had built stored steps by hand, and had compared the unpacked request but not the shown one.

**Fix.** The head has steps of the stored type, and a request is shown with the steps that were submitted. No other reader of a head uses tools or input.

**Test.** `test_a_clients_steps_are_stored_and_shown_with_their_tools` in `tests/jobs/test_packing.py`.
