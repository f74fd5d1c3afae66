# B9: LangChain dropped a streamed structured answer

**Found by** the independent tester of the clients (a model).

**How it showed.** It gave `parsed: None` for a valid output.

**Cause.** It parses only if the response repeats `text.format`.

**Fix.** Each response does.

**Test.** `test_a_streamed_response_repeats_its_format` in `tests/api/test_chat_answers.py`.

**Cost.** The format is kept, encoded, while the job runs.
