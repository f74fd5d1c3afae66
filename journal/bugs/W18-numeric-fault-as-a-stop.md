# W18: half a sentence was committed after a fault in SGLang

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** With a mock that follows SGLang's source, `finish_reason: "stop"` with `matched_stop: "NaN
happened"` was committed.

**Cause.** `matched_stop` was not decoded.

**Fix.** A stop string that the step did not ask for breaks the attempt if it reads as a sentence or names a
fault.

**Test.** `test_a_fault_that_is_given_as_a_stop_string_is_a_cut` in `tests/backends/test_output_check.py`.

**Cost.** None measured.

Refusing every string that the step did not ask for would refuse a chat template's own, such as `<|im_end|>`.
