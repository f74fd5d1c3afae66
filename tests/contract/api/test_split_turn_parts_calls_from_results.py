"""A history that is valid for Anthropic's API reaches the model as a valid chat.

README: Anthropic clients need only the base URL and the model `auto`. Anthropic's package says that
consecutive turns of one role are combined. In a chat, each result must follow its call at once,
which W10 fixed for responses.
"""

import anthropic
from support.machines import machines_in
from support.scripted_server import answering, reply

BLOCKS = [
    {"type": "thinking", "thinking": "I need both files.", "signature": ""},
    {"type": "tool_use", "id": "a", "name": "read", "input": {"path": "a.py"}},
    {"type": "tool_use", "id": "b", "name": "read", "input": {"path": "b.py"}},
]
RESULTS = [{"type": "tool_result", "tool_use_id": each, "content": "pass"} for each in "ab"]


def play(body):
    """Refuses calls whose results do not follow them, as hosted APIs and some templates do."""
    owed = set()
    for message in body["messages"]:
        if message["role"] == "tool" and message["tool_call_id"] in owed:
            owed.remove(message["tool_call_id"])
        elif owed or message["role"] == "tool":
            return reply(400, {"error": {"message": "Each call needs its result directly after."}})
        else:
            owed = {call["id"] for call in message.get("tool_calls", ())}
    return answering("Both files are fine.")


def check(tmp_path, turns):
    messages = [
        {"role": "user", "content": "Review a.py and b.py."},
        *({"role": "assistant", "content": blocks} for blocks in turns),
        {"role": "user", "content": RESULTS},
    ]
    tools = [{"name": "read", "input_schema": {"type": "object"}}]
    with (
        machines_in(tmp_path, 1, answer=play) as m,
        anthropic.Anthropic(base_url=m.url("n1"), api_key="x", max_retries=0) as client,
    ):
        try:
            made = client.messages.create(
                model="auto", max_tokens=99, messages=messages, tools=tools
            )
            answer = made.content[0].text
        except anthropic.APIStatusError as error:
            answer = str(error)
        seen = next(each.body for each in m.servers["only"].requests if each.body)["messages"]
    reasoning = [each.get("reasoning_content") for each in seen if each.get("tool_calls")]
    assert (answer, reasoning[0]) == ("Both files are fine.", "I need both files."), (
        f"Expected an answer, but got {answer!r}. The model saw: {seen}"
    )


def test_a_turn_may_come_as_one_message_for_each_block(tmp_path):
    check(tmp_path, [[block] for block in BLOCKS])


def test_control_the_turn_is_one_message(tmp_path):
    check(tmp_path, [BLOCKS])
