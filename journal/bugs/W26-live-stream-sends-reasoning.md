# W26: a live stream sent reasoning, and then failed

**Found by** the independent tester of the clients and connectors (a model).

**How it showed.** The thoughts quoted a closing tag inside a longer quotation. The stream began there, and
ended with `stream_superseded`.

**Cause.** The draft decided at the first token after the tag, before the closing quote had come.

**Fix.** A tag with a quote open before it is decided at the end of its line, and one in an open fence at the
end of the text.

**Test.** `test_a_draft_is_always_the_start_of_what_is_committed` in `tests/backends/test_agent_calls.py`, a
property over 2,000 texts.

**Cost.** If the thoughts hold a closing tag in a fence, or leave a fence open, the answer comes whole at its
end.
