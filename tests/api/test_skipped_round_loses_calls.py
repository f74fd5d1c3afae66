"""A chat's caller gets the tool calls of a round that may stand in for the answer."""

import itertools

import msgspec
from openai import OpenAI
from support.model_servers import said
from support.scripted_server import DONE, answering, delta, finish, streamed
from support.site import OPERATOR, Site

from keelhaul.config.schema import Workflow

TOOLS = [{"type": "function", "function": {"name": "search", "parameters": {"type": "object"}}}]
CALL = {"index": 0, "function": {"name": "search", "arguments": '{"q": "x"}'}}
STEPS = [
    {"name": "check", "instruction": "Reply PASS if there is a good answer."},
    {
        "name": "solve",
        "instruction": "Answer.",
        "skip_if": {"step": "check", "starts_with": "PASS", "use": "solve"},
        "repeat": {"from": "check", "until": {"contains": "FINAL"}, "max": 2},
    },
]


def choice_after(folder, *verdicts, steps=STEPS, **workflow):
    left, rounds = list(verdicts), itertools.count()

    def answer(body):
        if "Reply PASS" in said(body):
            return answering(left.pop(0))
        text = str(next(rounds))
        return streamed(
            delta(text, tool_calls=[CALL | {"id": f"c{text}"}]), finish("tool_calls"), DONE
        )

    with Site(folder, answer=answer) as site:
        workflow |= {"name": "w", "steps": steps}
        site.form(["n1"], workflows=(msgspec.convert(workflow, Workflow),))
        with OpenAI(base_url=f"{site.url('n1')}/v1", api_key=OPERATOR.token) as client:
            messages = [{"role": "user", "content": "Look it up."}]
            return client.chat.completions.create(
                model="w", messages=messages, tools=TOOLS
            ).choices[0]


def test_a_skipped_round_keeps_the_calls_of_the_one_before(tmp_path):
    assert (choice := choice_after(tmp_path, "None yet.", "PASS")).message.tool_calls, choice


def test_control_no_round_is_skipped(tmp_path):
    assert choice_after(tmp_path, "None yet.", "Wrong.").message.tool_calls


def test_a_later_step_of_the_loop_gives_its_text_and_calls_from_one_round(tmp_path):
    check, solve = STEPS
    skipped = {"name": "solve", "skip_if": solve["skip_if"] | {"use": "later"}}
    steps = [check, skipped, {"name": "later", "repeat": solve["repeat"]}]
    message = choice_after(tmp_path, "No.", "PASS", steps=steps, output_from="solve").message
    assert (message.content, len(message.tool_calls)) == ("0", 1)
