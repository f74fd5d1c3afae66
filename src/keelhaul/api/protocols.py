"""The protocols of model clients. Each restates a call as a chat, and words the reply."""

from typing import Any, Protocol

from keelhaul.api import messages_request
from keelhaul.api.chat_reply import ChatFormat, Heading, ReplyFormat
from keelhaul.api.chat_request import ChatRequest
from keelhaul.api.messages_reply import MessagesFormat
from keelhaul.api.replayable import ReplayableFormat
from keelhaul.api.responses_reply import ResponsesFormat
from keelhaul.api.responses_request import as_chat, has_references, to_store

# A body's members, without those that are null.
Fields = dict[str, Any]


class ClientProtocol(Protocol):
    # It goes into the digests of stored jobs, so it never changes.
    name: str

    def as_chat(self, given: Fields) -> Fields:
        """The body of the chat that asks the same. Raises a Problem that names the field."""

    def as_earlier_chats(self, given: Fields) -> list[Fields]:
        """What earlier releases made of the body, where that may differ."""

    def reply_format(self, heading: Heading, given: Fields, chat: ChatRequest) -> ReplyFormat: ...


class ChatCompletions:
    name = "chat"

    def as_chat(self, given: Fields) -> Fields:
        return given

    def as_earlier_chats(self, given: Fields) -> list[Fields]:
        return []

    def reply_format(self, heading: Heading, given: Fields, chat: ChatRequest) -> ReplyFormat:
        with_usage = bool(chat.stream_options and chat.stream_options.include_usage)
        return ChatFormat(
            heading, with_usage=with_usage, shows_reasoning=bool(chat.include_reasoning)
        )


class Responses:
    name = "response"

    def as_chat(self, given: Fields) -> Fields:
        return as_chat(given)

    def as_earlier_chats(self, given: Fields) -> list[Fields]:
        return [] if has_references(given) else [as_chat(given, reorders=False)]

    def reply_format(self, heading: Heading, given: Fields, chat: ChatRequest) -> ReplyFormat:
        stored = to_store(given)
        return (ReplayableFormat if stored.is_background else ResponsesFormat)(heading, stored)


class Messages:
    name = "message"

    def as_chat(self, given: Fields) -> Fields:
        return messages_request.as_chat(given)

    def as_earlier_chats(self, given: Fields) -> list[Fields]:
        return []

    def reply_format(self, heading: Heading, given: Fields, chat: ChatRequest) -> ReplyFormat:
        return MessagesFormat(heading, shows_thinking=bool(chat.include_reasoning))
