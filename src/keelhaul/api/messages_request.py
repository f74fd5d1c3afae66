"""Anthropic's Messages API, restated as the chat that asks the same."""

from collections.abc import Iterator, Sequence
from itertools import groupby
from operator import attrgetter
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from keelhaul.api.parsing import explain
from keelhaul.jobs.bodies import Ignored
from keelhaul.jobs.images import check_images
from keelhaul.jobs.problem import Problem, invalid
from keelhaul.jobs.request import MAX_MESSAGES, Tokens

_Fields = dict[str, Any]
_CHOICES = {"auto": "auto", "any": "required", "none": "none"}


class _Block(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, tag_field="type"):
    cache_control: Ignored = None


class _TextBlock(_Block, tag="text"):
    text: str
    citations: Ignored = None
    parsed_output: Ignored = None


class _ImageSource(msgspec.Struct, forbid_unknown_fields=True):
    """Nothing is fetched, so it cannot be a URL or a file."""

    type: Literal["base64"]
    media_type: Literal["image/png", "image/jpeg", "image/gif", "image/webp"]
    data: str


class _ImageBlock(_Block, tag="image"):
    source: _ImageSource

    @property
    def url(self) -> str:
        return f"data:{self.source.media_type};base64,{self.source.data}"


class _ToolUseBlock(_Block, tag="tool_use"):
    id: str
    name: str
    input: _Fields
    caller: Ignored = None
    toolset_name: None = None


class _ToolResultBlock(_Block, tag="tool_result"):
    tool_use_id: str
    content: str | list[_TextBlock | _ImageBlock] = ""
    is_error: bool | None = None
    status: Literal["completed"] | None = None


class _ThinkingBlock(_Block, tag="thinking"):
    thinking: str
    signature: Ignored = None


class _RedactedBlock(_Block, tag="redacted_thinking"):
    """No reply of ours holds one, so it is another provider's, which only that one can read."""

    data: Ignored = None


_Part = _TextBlock | _ImageBlock
_Content = _Part | _ToolUseBlock | _ToolResultBlock | _ThinkingBlock | _RedactedBlock
_ROLE_OF = {_ToolUseBlock: "assistant", _ToolResultBlock: "user", _ImageBlock: "user"}


class _Turn(msgspec.Struct, forbid_unknown_fields=True):
    role: Literal["user", "assistant", "system"]
    content: str | list[_Content]

    @property
    def blocks(self) -> list[_Content]:
        return [_TextBlock(self.content)] if isinstance(self.content, str) else self.content


class _CustomTool(msgspec.Struct, forbid_unknown_fields=True):
    name: str
    input_schema: _Fields
    type: Literal["custom"] | None = None
    description: str | None = None
    strict: bool | None = None
    input_examples: list[_Fields] | None = None
    # Every tool is offered at once, and a call is sent only when it is whole.
    defer_loading: Ignored = None
    eager_input_streaming: Ignored = None
    cache_control: Ignored = None


class _Choice(msgspec.Struct, forbid_unknown_fields=True):
    type: Literal["auto", "any", "none", "tool"]
    name: str | None = None
    disable_parallel_tool_use: bool | None = None


class _Format(msgspec.Struct, forbid_unknown_fields=True):
    type: Literal["json_schema"]
    schema: _Fields


class _OutputConfig(msgspec.Struct, forbid_unknown_fields=True):
    effort: str | None = None
    format: _Format | None = None


class _Thinking(msgspec.Struct):
    """Says whether a reply shows reasoning. How a model reasons is up to its server."""

    type: str


class _Thread(msgspec.Struct, forbid_unknown_fields=True):
    """No conversation is kept. A client that is told so on `continue` sends it whole."""

    type: Literal["create", "continue"]
    previous_message_id: str | None = None


class TokenCountRequest(msgspec.Struct, kw_only=True):
    model: str
    messages: Annotated[list[_Turn], Meta(min_length=1, max_length=MAX_MESSAGES)]
    system: str | list[_TextBlock] | None = None
    tools: list[_CustomTool] = []
    tool_choice: _Choice | None = None
    stop_sequences: list[str] = []
    output_config: _OutputConfig | None = None
    thinking: _Thinking | None = None
    metadata: _Fields | None = None
    service_tier: Literal["auto", "standard_only"] | None = None
    speed: Literal["standard"] | None = None
    thread: _Thread | None = None
    # It asks for old turns to be left out, and the model is given them all.
    context_management: Ignored = None


class MessagesRequest(TokenCountRequest, kw_only=True):
    """Any other field is taken as in a chat, such as `temperature`, `stream` and `deadline_s`."""

    max_tokens: Tokens


def as_chat(given: _Fields, shape: type[TokenCountRequest] = MessagesRequest) -> _Fields:
    """`given` must hold no null at its top level."""
    try:
        request = msgspec.convert(given, shape)
    except msgspec.ValidationError as error:
        raise invalid(explain(error, shape)) from None
    if request.thread and request.thread.type == "continue":
        raise Problem(404, "thread_not_found", "No `thread` is kept. Send the whole history.")
    if request.messages[-1].role == "assistant":
        raise invalid("`messages` cannot end with the assistant's, since no answer is continued.")
    check_images(list(_images(request)))
    output, user = request.output_config or _OutputConfig(), (request.metadata or {}).get("user_id")
    chat = {
        "model": request.model,
        "messages": list(_messages(request)),
        "max_tokens": given.get("max_tokens"),
        "stop": request.stop_sequences or None,
        "tools": [_function(tool) for tool in request.tools],
        **_tool_options(request.tool_choice, request.tools),
        "response_format": output.format and _response_format(output.format),
        "reasoning_effort": output.effort,
        "include_reasoning": (request.thinking and request.thinking.type != "disabled") or None,
        "metadata": request.metadata,
        "user": user if isinstance(user, str) else None,
    }
    own = MessagesRequest.__struct_fields__
    others = {name: value for name, value in given.items() if name not in own}
    if name := next((name for name in others if name in chat), None):
        raise invalid(f"`{name}` is a field of chat completions, and not of messages.")
    return others | {name: value for name, value in chat.items() if value is not None}


# Claude Code sends such a block, which changes with each request and so would defeat prefix caches.
_BILLING_BLOCK = "x-anthropic-billing-header:"


def _images(request: TokenCountRequest) -> Iterator[tuple[str, str]]:
    for index, turn in enumerate(request.messages):
        for place, block in enumerate(turn.blocks):
            if type(block) is _ImageBlock:
                yield f"messages[{index}].content[{place}].source.data", block.url
            elif type(block) is _ToolResultBlock and type(block.content) is list:
                for inner, part in enumerate(block.content):
                    if type(part) is _ImageBlock:
                        path = f"messages[{index}].content[{place}].content[{inner}]"
                        yield f"{path}.source.data", part.url


def _messages(request: TokenCountRequest) -> Iterator[_Fields]:
    system = request.system
    if isinstance(system, list):
        system = [block for block in system if not block.text.startswith(_BILLING_BLOCK)]
    if system:
        yield {"role": "system", "content": _content(system)}
    for index, turn in enumerate(request.messages):
        for place, block in enumerate(turn.blocks):
            if (role := _ROLE_OF.get(type(block), turn.role)) != turn.role:
                raise invalid(f"`messages[{index}].content[{place}]` needs the role {role}.")
    for role, turns in groupby(request.messages, attrgetter("role")):
        for blocks in _joined(list(turns)):
            yield from _split(role, blocks)


def _joined(turns: list[_Turn]) -> list[list[_Content]]:
    """Consecutive messages of one role are one turn, which matters to calls and their results."""
    if len(turns) == 1:
        return [turns[0].blocks]
    blocks = [block for turn in turns for block in turn.blocks]
    if not any(isinstance(b, _ToolUseBlock | _ToolResultBlock) for b in blocks):
        # Thinking goes back to a model only beside calls, so a message of that alone says nothing.
        said = [t.blocks for t in turns if {type(b) for b in t.blocks} != {_ThinkingBlock}]
        return said or [blocks]
    # Some servers put nothing between parts, and some refuse an assistant's text in parts.
    joined = [block for block in blocks if not isinstance(block, _Part)]
    parts: list[_Content] = []
    for kind, run in groupby([block for block in blocks if isinstance(block, _Part)], type):
        if kind is _TextBlock:
            parts.append(_TextBlock("\n\n".join(b.text for b in run if isinstance(b, _TextBlock))))
        else:
            parts += run
    return [[*joined, *parts]]


def _split(role: str, blocks: list[_Content]) -> Iterator[_Fields]:
    """In a chat, each result is a message of its own, and they follow their calls at once."""
    parts: list[_Part] = []
    calls, thoughts, has_results = [], [], False
    # `isinstance` is slow for structs, and an agent's request has hundreds of blocks.
    for block in blocks:
        if type(block) is _TextBlock or type(block) is _ImageBlock:
            parts.append(block)
        elif type(block) is _ToolUseBlock:
            calls.append(_call(block))
        elif type(block) is _ThinkingBlock:
            thoughts.append(block.thinking)
        elif type(block) is _ToolResultBlock:
            has_results, content = True, _content(block.content)
            if block.is_error:
                # A chat has no field for this, and the text may not show it.
                content = f"Error: {content}" if isinstance(content, str) else [_ERROR, *content]
            yield {"role": "tool", "tool_call_id": block.tool_use_id, "content": content}
    if calls:
        said, thought = _content(parts) or None, "\n".join(thoughts) or None
        yield {"role": role, "tool_calls": calls, "content": said, "reasoning_content": thought}
    elif parts or not has_results:
        yield {"role": role, "content": _content(parts)}


_ERROR = {"type": "text", "text": "Error:"}


def _content(content: str | Sequence[_Part]) -> str | list[_Fields]:
    if isinstance(content, str):
        return content
    if len(content) == 1 and isinstance(content[0], _TextBlock):
        return content[0].text
    return [_part(block) for block in content] or ""


def _part(block: _Part) -> _Fields:
    if isinstance(block, _ImageBlock):
        return {"type": "image_url", "image_url": {"url": block.url}}
    return {"type": "text", "text": block.text}


def _call(block: _ToolUseBlock) -> _Fields:
    function = {"name": block.name, "arguments": msgspec.json.encode(block.input).decode()}
    return {"id": block.id, "type": "function", "function": function}


def _function(tool: _CustomTool) -> _Fields:
    description = tool.description
    if tool.input_examples:
        # A chat's tool has no field for these.
        examples = f"Examples of input: {msgspec.json.encode(tool.input_examples).decode()}"
        description = f"{description}\n\n{examples}" if description else examples
    fields = {"description": description, "strict": tool.strict}
    given = {name: value for name, value in fields.items() if value is not None}
    function = {"name": tool.name, **given, "parameters": tool.input_schema}
    return {"type": "function", "function": function}


def _tool_options(choice: _Choice | None, tools: list[_CustomTool]) -> _Fields:
    if choice is None:
        return {"tool_choice": None, "parallel_tool_calls": None}
    if (choice.type == "tool") != (choice.name is not None):
        raise invalid("`tool_choice.name` goes with the type `tool`, and only with that.")
    # With no tools of its own, a request may name one of its workflow's.
    if tools and choice.name is not None and all(tool.name != choice.name for tool in tools):
        raise invalid("`tool_choice.name` names none of `tools`.")
    named = {"type": "function", "function": {"name": choice.name}}
    return {
        "tool_choice": _CHOICES.get(choice.type, named),
        "parallel_tool_calls": False if choice.disable_parallel_tool_use else None,
    }


def _response_format(wanted: _Format) -> _Fields:
    schema = {"name": "output", "schema": wanted.schema, "strict": True}
    return {"type": "json_schema", "json_schema": schema}
