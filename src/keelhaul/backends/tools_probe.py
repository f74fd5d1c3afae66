"""Whether a server's model sees the tools of a request.

llama.cpp leaves them out of the prompt if its chat template has no place for them, and answers 200.
The model then makes up what a tool would have told it. Only the count of prompt tokens shows this.
"""

import secrets

from keelhaul.backends.probes import Asker, Question, fresh_message

DROPS_TOOLS = "the server leaves tools out of the prompt"

# It has 120 words. Two counts of one prompt differ by far fewer tokens than `_LEAST_GROWTH`.
_PADDING = "This text only adds to the length of the request, so ignore. " * 10
_LEAST_GROWTH = 40
_CALL_TOKENS = 64


async def _sees_tools(asker: Asker) -> bool | None:
    # The name is new each time, since some servers leave what was cached out of their count.
    function = {
        "name": f"wait_{secrets.token_hex(4)}",
        "description": _PADDING,
        "parameters": {"type": "object", "properties": {}},
    }
    tools = [{"type": "function", "function": function}]
    offered = await asker.chat([fresh_message("Say OK.")], tools=tools)
    if offered.has_calls:
        return True
    if offered.usage.prompt is None:
        return None
    if (plain := (await asker.chat([fresh_message("Say OK.")])).usage.prompt) is None:
        return None
    if offered.usage.prompt >= plain + _LEAST_GROWTH:
        return True
    # Some proxies make their counts up, and those then say nothing.
    longer = (await asker.chat([fresh_message(f"{_PADDING}Say OK.")])).usage.prompt
    if (longer or 0) < plain + _LEAST_GROWTH:
        return None
    # Others count only the messages. A model that then calls the tool has seen it all the same.
    asked = [fresh_message("Call your tool now.")]
    return (await asker.chat(asked, tools=tools, max_tokens=_CALL_TOKENS)).has_calls


SEES_TOOLS = Question("sees tools", _sees_tools)
