# W7: tool calls were invented, lost or joined

**Found by** the first independent review of the model backends (a model).

**How it showed.** A call that `max_tokens` cut was given `{}`. A stream that ended with `tool_calls` and held
none was committed as `stop`. Two calls with one index and no ids became one. A call with an id of over 256
characters could never be answered.

**Cause.** Each case fell to a default in `backends/tool_calls.py` or `backends/answer.py`.

**Fix.** A cut call keeps what was sent. An announced call that never came is no answer. Another name, or the
same name with a new JSON object after a whole one, starts a call. An id that a step cannot hold is replaced.

**Test.** `tests/backends/test_agent_calls.py`.

**Cost.** A retry where a server announces a call and sends none.
