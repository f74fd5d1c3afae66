"""Knows the turns of an agent's conversation by their text, so that they can share a partition."""

import msgspec

from keelhaul.jobs.messages import last_user_message
from keelhaul.jobs.request import JobRequest

# This much of a task and of a call tells conversations apart.
_CHARS = 1024


def conversation_of(request: JobRequest) -> bytes | None:
    """What all its turns have in common from the second on: its task, and the first tool call.

    Any other request has none. Thousands a second may begin with the same examples, which look
    just like earlier turns, and one partition could not take them all.
    """
    for place, message in enumerate(messages := request.messages or ()):
        if message.tool_calls:
            task, call = last_user_message(messages[:place]).text, message.tool_calls[0]
            return msgspec.json.encode([task[-_CHARS:], call.id, call.function.arguments[:_CHARS]])
    return None
