"""Reasoning stays out of live streams. A stream ends in `stream_superseded` only if its step runs
again.
"""

import json

from support.model_servers import answer, model, provider
from support.site import Site


def live_chat(folder, *opening):
    """The server parses reasoning into its own field. Returns the text shown, and any errors."""
    before = [{"reasoning_content": "Let me see."}, *({"content": text} for text in opening)]
    with Site(folder) as site:
        server = provider(site, lambda body: answer("small", "It is 4.", gap_s=0.1, before=before))
        site.form(["n1"], models=(model("small", server, reasoning_tag="think"),))
        lines = site.chat("auto", stream=True)[1].splitlines()
    events = [json.loads(line[5:]) for line in lines if line.startswith("data: {")]
    deltas = [choice["delta"] for event in events for choice in event.get("choices", ())]
    errors = [event["error"]["code"] for event in events if "error" in event]
    return "".join(delta.get("content") or "" for delta in deltas), errors


def test_a_closing_tag_that_the_parser_leaves_does_not_break_a_live_chat(tmp_path):
    got = live_chat(tmp_path, "</think>", "\n\n")
    assert got == ("It is 4.", []), f"expected the committed answer and no error, got {got}"


def test_control_no_tag_is_left(tmp_path):
    assert live_chat(tmp_path) == ("It is 4.", [])
