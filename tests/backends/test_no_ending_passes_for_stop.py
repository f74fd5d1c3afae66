"""A stream must end with a `finish_reason`, and no refusal or error is an answer."""

import pytest
from support.model_servers import chunk
from support.scripted_server import DONE, streamed

from keelhaul.routing.interface import Completion


def half(ending):
    return [chunk("only", {"content": word}, ending) for word in ("The ", "answer ", "is")]


STOP, ERROR = chunk("only", None, "stop"), {"error": {"code": 502, "message": "Upstream died"}}
SORRY = "I cannot help with that."
STREAMS = {
    "null": half("null"),
    "None": half("None"),
    "error-in-choice": [*half(None), chunk("only", None, "stop", ERROR)],
    "refusal-beside-text": [chunk("only", {"content": SORRY, "refusal": SORRY}), STOP],
}
CONTROLS = {
    "null": half(None),
    "error": [*half(None), chunk("only", None, "stop", **ERROR)],
    "refusal": [chunk("only", {"content": SORRY}), chunk("only", {"refusal": SORRY}), STOP],
}


@pytest.mark.parametrize("name", STREAMS)
async def test_it_is_no_answer(harness, name):
    assert not isinstance(await harness.play(streamed(*STREAMS[name], DONE)), Completion)


@pytest.mark.parametrize("name", CONTROLS)
async def test_control_the_usual_form(harness, name):
    assert not isinstance(await harness.play(streamed(*CONTROLS[name], DONE)), Completion)


async def test_a_real_ending_may_follow_them_beside_empty_members(harness):
    ending = chunk("only", {"refusal": ""}, "stop", {"error": None, "native_finish_reason": "None"})
    assert (await harness.play(streamed(*half("null"), ending))).text == "The answer is"


async def test_an_operator_may_vouch_for_them(harness):
    script = streamed(*half("null"), DONE)
    assert (await harness.play(script, vouched_for=("unknown_endings",))).text == "The answer is"
