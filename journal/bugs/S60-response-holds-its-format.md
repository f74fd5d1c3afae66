# S60: a streamed response held its format outside every limit

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** Sixty calls with one key and a `text.format` of 8 MB grew a node by 2.5 GB. It was a regression of
B9's fix.

**Cause.** A response repeats its format, so the call kept it, and two more copies in its opening events.

**Fix.** Of a format over 16 KiB only the type and name are kept, and the opening is dropped once it is sent.

**Test.** `test_a_response_keeps_only_the_type_and_name_of_a_large_format` in `tests/api/test_chat_answers.py` failed
before the fix.

**Cost.** Such a response shows an empty `schema`.
