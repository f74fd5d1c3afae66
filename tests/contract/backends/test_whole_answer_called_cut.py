"""`finish_reason` is `length` only for an output that was cut, and a call that lacks a required
argument is no answer.

This provider's `max_tokens` limits only the answer. Its `completion_tokens` includes the reasoning.
"""

from support.model_servers import answer, chats, model, provider
from support.site import Site

PARAMETERS = {"type": "object", "properties": {"path": {"type": "string"}}, "required": ["path"]}
TOOLS = [{"type": "function", "function": {"name": "read", "parameters": PARAMETERS}}]


def chat_with(folder, thoughts, **fields):
    """With tools, the model's first call lacks its argument, and its second is sound."""
    usage = {
        "prompt_tokens": 20,
        "completion_tokens": 10 + thoughts,
        "completion_tokens_details": {"reasoning_tokens": thoughts},
    }

    def chat(body):
        before = [{"reasoning_content": "Let me see."}]
        if not body.get("tools"):
            return answer("hosted", "The answer is 4.", usage=usage, before=before)
        arguments = '{"path": "a.py"}' if len(chats(server)) > 1 else '{"file": "a.py"}'
        call = {"index": 0, "id": "call_1", "function": {"name": "read", "arguments": arguments}}
        before.append({"tool_calls": [call]})
        return answer("hosted", "", usage=usage, before=before, finish="tool_calls")

    with Site(folder) as site:
        server = provider(site, chat)
        site.form(["n1"], models=(model("hosted", server),))
        status, reply = site.chat("hosted", max_tokens=500, **fields)
    assert status == 200, reply
    (choice,) = reply["choices"]
    calls = [call["function"]["arguments"] for call in choice["message"].get("tool_calls") or ()]
    return choice["finish_reason"], calls


def test_a_whole_answer_after_long_reasoning_is_not_called_cut(tmp_path):
    got = chat_with(tmp_path, 3000)
    assert got == ("stop", []), f"expected `stop` for a whole answer of 10 tokens, got {got}"


def test_a_call_after_long_reasoning_is_still_checked(tmp_path):
    got = chat_with(tmp_path, 3000, tools=TOOLS)
    assert got == ("tool_calls", ['{"path": "a.py"}']), f"expected the sound call, got {got}"


def test_control_short_reasoning(tmp_path):
    assert chat_with(tmp_path, 300, tools=TOOLS) == ("tool_calls", ['{"path": "a.py"}'])
