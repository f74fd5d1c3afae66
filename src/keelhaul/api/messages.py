"""The endpoints of Anthropic's clients."""

from typing import Any

from aiohttp import web

from keelhaul.api import replies
from keelhaul.api.call import Call
from keelhaul.api.chat import answer
from keelhaul.api.chat_job import allowed_job
from keelhaul.api.messages_reply import TokenCount
from keelhaul.api.messages_request import TokenCountRequest, as_chat
from keelhaul.api.parsing import decode_body
from keelhaul.api.protocols import Messages
from keelhaul.jobs.prompt_size import PromptSize, estimate_tokens


async def create(call: Call) -> web.StreamResponse:
    return await answer(call, Messages())


async def count_tokens(call: Call) -> web.Response:
    """An estimate, for which no job is made."""
    body = decode_body(await call.body(), dict[str, Any])
    given = {name: value for name, value in body.items() if value is not None}
    _, request = allowed_job(call, as_chat(given, TokenCountRequest), None)
    # Clients ask in order to stay within a context, so a workflow's largest prompt counts.
    chars = max(PromptSize.of(request, step).own_chars for step in request.steps)
    return replies.json(TokenCount(estimate_tokens(chars)))
