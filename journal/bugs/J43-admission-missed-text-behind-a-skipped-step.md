# J43: admission missed a long text that a prompt quotes through a skipped step

**Found by** an independent tester of the fixes (a model), by reading.

**How it showed.** On a virtual clock, such a job was admitted though the only model with room for its prompt was overloaded.

**Cause.** A step that may be skipped was counted at its own predicted length.

**Fix.** A prompt that names it is counted with the longer of that and the text which would stand in.

**Test.** A case of `test_long_text_confines_a_step_wherever_it_comes_from` in `tests/routing/queueing/test_admission.py`. It failed before the fix.

**Cost.** A job whose step is in fact not skipped may be refused while the roomiest model is overloaded.
