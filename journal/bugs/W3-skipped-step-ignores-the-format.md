# W3: a skipped last step ignored a chat's format

**Found by** the first independent review of the API (a model), and the first independent review of the
connectors to model servers (a model).

**How it showed.** The solve, check and revise workflow gave prose for a JSON schema.

**Cause.** The caller's options went only to the last step, whose output is an earlier one's when it is
skipped.

**Fix.** The format, tools and sampling go to every step whose output may be the answer, along the whole chain
of `use`. If that may be a step's fixed text, a format or a required call is refused.

**Test.** `test_the_options_reach_the_step_that_stands_in_for_a_skipped_one` in
`tests/api/test_chat_answers.py`.

**Cost.** A check now sees a draft in the caller's format, or an empty text if the draft called a tool.

**Tried.** Never skipping for such a chat would break the promise that `skip_if` alone decides. Sending the
token limit too caused W33.
