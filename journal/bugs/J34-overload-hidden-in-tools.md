# J34: an overload of one model was not refused if tools or a template held the long text

**Found by** the independent tester of clients, connectors and tenants (a model).

**How it showed.** Of 200 jobs none got `busy`, and 164 timed out.

**Cause.** Admission had its own sum of a prompt's size, which left out tools and the outputs that a template
names.

**Fix.** It starts from the request's own sum, as dispatch does, and adds each named output. The door's likeness of
jobs does the same for tools.

**Test.** `test_long_text_confines_a_step_wherever_it_comes_from` in `tests/routing/queueing/test_admission.py`,
whose two new cases failed before.

**Cost.** A step's tools are encoded twice more at a submit.
