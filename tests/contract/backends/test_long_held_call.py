"""A live chat whose server keeps counting tokens does not fail for silence.

After an opening sentence, a parser holds a call back for 130 s. Each second a chunk with an empty
delta gives the rising count of tokens.
"""

import pytest
from support.job_calls import LiveChat
from support.machines import machines_in
from support.model_servers import chunk
from support.scripted_server import DONE, END, HEAD, framed

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

PARAMETERS = {"type": "object", "properties": {"text": {"type": "string"}}, "required": ["text"]}
TOOLS = [{"type": "function", "function": {"name": "save", "parameters": PARAMETERS}}]
CALL = {"index": 0, "id": "c1", "function": {"name": "save", "arguments": '{"text": "the file"}'}}


def ending(folder, seconds):
    def counts(second):
        return {"prompt_tokens": 30, "completion_tokens": 10 + 40 * second}

    def play(body):
        yield from [HEAD, framed(chunk("main", {"content": "I will write the file now."})), 0.2]
        for second in range(seconds):
            yield from [framed(chunk("main", usage=counts(second))), 1.0]
        yield framed(chunk("main", {"tool_calls": [CALL]}))
        yield framed(chunk("main", None, "tool_calls", usage=counts(seconds)) + DONE) + END

    models = {"main": {"quality": "none", "side_requests": False}}
    with machines_in(folder, 1, answer=play, models=models) as m:
        (chat := LiveChat(m, "n1", "Write it.", tools=TOOLS)).join()
    return chat.error or [call["function"]["name"] for call in chat.calls]


@pytest.mark.timeout(300)
def test_a_call_that_takes_over_two_minutes(tmp_path):
    assert ending(tmp_path, 130) == ["save"], "the chat did not end with its call"


def test_control_a_shorter_one(tmp_path):
    assert ending(tmp_path, 10) == ["save"]
