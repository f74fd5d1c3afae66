"""A request to OpenAI's Responses API, restated as the chat that asks the same."""

from collections.abc import Iterator, Sequence
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from keelhaul.api.parsing import explain
from keelhaul.api.responses_tools import (
    Choice,
    Tools,
    chat_choice,
    chat_tools,
    flat_name,
    namespaced_names,
)
from keelhaul.jobs.bodies import Detail, Ignored
from keelhaul.jobs.images import check_images
from keelhaul.jobs.problem import invalid
from keelhaul.jobs.request import MAX_MESSAGES, Tokens
from keelhaul.jobs.stored_response import StoredResponse

_Fields = dict[str, Any]
_STATEFUL = ("conversation", "prompt")
# Some clients send back only a reasoning item's `encrypted_content`. Ours is this and the text.
OWN_REASONING = "plain:"


class _Item(msgspec.Struct, kw_only=True, forbid_unknown_fields=True, tag_field="type"):
    id: Ignored = None
    status: Ignored = None


class _InputText(msgspec.Struct, forbid_unknown_fields=True, tag="input_text"):
    text: str
    annotations: Ignored = None
    logprobs: Ignored = None
    parsed: Ignored = None
    prompt_cache_breakpoint: Ignored = None


class _OutputText(_InputText, tag="output_text"):
    pass


class _PlainText(_InputText, tag="text"):
    pass


class _InputImage(msgspec.Struct, forbid_unknown_fields=True, tag="input_image"):
    """Only in a user's message or a call's output. `image_url` is a base64 data URL."""

    image_url: str
    detail: Detail | None = None
    file_id: None = None
    prompt_cache_breakpoint: Ignored = None


_Part = _InputText | _OutputText | _PlainText | _InputImage


class _Message(_Item, tag="message"):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[_Part]
    phase: Ignored = None


class _Call(_Item, tag="function_call"):
    call_id: str
    name: str
    arguments: str
    namespace: str | None = None
    parsed_arguments: Ignored = None


class _CallOutput(_Item, tag="function_call_output"):
    call_id: str
    output: str | list[_Part]
    name: Ignored = None
    namespace: Ignored = None


class _ReasoningText(msgspec.Struct):
    text: str


class _Thoughts(_Item, tag="reasoning"):
    summary: Ignored = None
    content: list[_ReasoningText] = []
    encrypted_content: str | None = None

    @property
    def texts(self) -> list[str]:
        """What another provider has encrypted or summed up is of no use to a model."""
        if self.encrypted_content and self.encrypted_content.startswith(OWN_REASONING):
            return [self.encrypted_content.removeprefix(OWN_REASONING)]
        return [part.text for part in self.content]


class _Reference(msgspec.Struct, forbid_unknown_fields=True, tag="item_reference"):
    id: str


_Input = _Message | _Call | _CallOutput | _Thoughts


class _Reasoning(msgspec.Struct, forbid_unknown_fields=True):
    effort: str | None = None
    mode: Literal["standard"] | None = None
    # Either asks for the reasoning, which is given whole.
    summary: str | None = None
    generate_summary: str | None = None
    context: Ignored = None


class _Text(msgspec.Struct, forbid_unknown_fields=True):
    format: _Fields | None = None
    verbosity: Literal["low", "medium", "high"] | None = None


class ResponsesRequest(msgspec.Struct):
    """Any other field is taken as in a chat, such as `temperature`, `stream` and `live`."""

    model: str
    input: str | Annotated[list[_Input | _Reference], Meta(max_length=MAX_MESSAGES)]
    instructions: str | None = None
    previous_response_id: str | None = None
    background: bool = False
    max_output_tokens: Tokens | None = None
    tools: Tools = []
    tool_choice: Choice | None = None
    text: _Text | None = None
    reasoning: _Reasoning | None = None
    # It counts only calls of built-in tools.
    max_tool_calls: Ignored = None
    client_metadata: Ignored = None
    # These are accepted only with values that ask for the default behaviour.
    include: list[Literal["reasoning.encrypted_content"]] = []
    truncation: Literal["disabled"] | None = None


def is_reference(item: Any) -> bool:
    """A reference may leave its type out."""
    if not (isinstance(item, dict) and isinstance(item.get("id"), str)):
        return False
    if (kind := item.get("type")) is not None:
        return bool(kind == "item_reference")
    return all(value is None or name == "id" for name, value in item.items())


def has_references(given: _Fields) -> bool:
    items = given.get("input")
    has_items = isinstance(items, list) and any(map(is_reference, items))
    return has_items or isinstance(given.get("previous_response_id"), str)


def as_chat(
    given: _Fields,
    *,
    reorders: bool = True,
    history: Sequence[_Fields] = (),
    output: Sequence[_Fields] = (),
) -> _Fields:
    """`given` must hold no null at its top level. Jobs that 0.4.0 stored were not reordered.

    `history` and `output` are the previous response's messages and items. References are left out,
    so put their items in their places first.
    """
    if name := next((name for name in _STATEFUL if name in given), None):
        raise invalid(f"`{name}` is not supported. Send the whole history in `input`.")
    if isinstance(given.get("input"), list):
        given["input"] = [_with_type(item) for item in given["input"]]
    try:
        request = msgspec.convert(given, ResponsesRequest)
    except msgspec.ValidationError as error:
        raise invalid(explain(error, ResponsesRequest)) from None
    items: list[_Input] = (
        [_Message("user", request.input)] if isinstance(request.input, str) else []
    )
    if isinstance(request.input, list):
        items = [item for item in request.input if not isinstance(item, _Reference)]
        check_images(list(_images(items)))
    instructions = (
        [{"role": "system", "content": request.instructions}] if request.instructions else []
    )
    items[:0] = msgspec.convert(output, list[_Input])
    chat = {
        "model": request.model,
        "messages": [*instructions, *history, *_history(items, reorders=reorders)],
        "max_tokens": request.max_output_tokens,
        "tools": chat_tools(request.tools, given),
        "tool_choice": chat_choice(request.tool_choice, request.tools),
        "response_format": _response_format(request.text.format if request.text else None),
    }
    if not (request.input or chat["messages"] or request.previous_response_id):
        raise invalid("`input` is empty.")
    if request.reasoning and request.reasoning.effort:
        chat["reasoning_effort"] = request.reasoning.effort
    if _shows_reasoning(given):
        chat["include_reasoning"] = True
    if request.text and request.text.verbosity not in (None, "medium"):
        chat["verbosity"] = request.text.verbosity
    others = {k: v for k, v in given.items() if k not in ResponsesRequest.__struct_fields__}
    if name := next((name for name in others if name in chat), None):
        raise invalid(f"`{name}` is a field of chat completions, and not of responses.")
    return others | {name: value for name, value in chat.items() if value is not None}


def to_store(given: _Fields) -> StoredResponse:
    """For a body that `as_chat` has taken."""
    has_instructions, is_background = (
        bool(given.get("instructions")),
        given.get("background", False),
    )
    shown = given.get("text", {}).get("format"), namespaced_names(given), _shows_reasoning(given)
    return StoredResponse(given["model"], has_instructions, is_background, *shown)


def _shows_reasoning(given: _Fields) -> bool:
    """For a body whose types have been checked."""
    asked = given.get("reasoning", {})
    return (asked.get("summary") or asked.get("generate_summary") or "none") != "none"


def _with_type(item: Any) -> Any:
    """A message may leave its type out, and clients write null for what an item lacks."""
    if not isinstance(item, dict) or ("type" in item and None not in item.values()):
        return item
    kind = "item_reference" if is_reference(item) else "message"
    return {"type": kind} | {name: value for name, value in item.items() if value is not None}


def _images(items: list[_Input]) -> Iterator[tuple[str, str]]:
    for index, item in enumerate(items):
        if not isinstance(item, _Message | _CallOutput):
            continue
        field, parts = (
            ("content", item.content) if isinstance(item, _Message) else ("output", item.output)
        )
        for place, part in enumerate(() if isinstance(parts, str) else parts):
            if isinstance(part, _InputImage):
                path = f"input[{index}].{field}[{place}]"
                if isinstance(item, _Message) and item.role != "user":
                    raise invalid(f"`{path}` is an image, which no {item.role} message may hold.")
                yield f"{path}.image_url", part.image_url


def _history(items: list[_Input], *, reorders: bool) -> list[_Fields]:
    """In a chat, an answer's text and calls are one message, and their results follow at once."""
    # Each is a message, and then the results of its calls.
    turns: list[list[_Fields]] = []
    unanswered: dict[str, list[_Fields]] = {}
    # The reasoning that has come in this turn, which goes with the calls that it led to.
    thoughts: list[str] = []
    for item in items:
        if isinstance(item, _Thoughts):
            thoughts += item.texts
            continue
        if isinstance(item, _Message) and item.role != "assistant":
            thoughts = []
        last: list[_Fields] = turns[-1] if turns else [{"role": None}]
        if isinstance(item, _CallOutput):
            if (turn := unanswered.pop(item.call_id, None)) is None:
                turns.append(turn := [])
            content = _content(item.output)
            turn.append({"role": "tool", "tool_call_id": item.call_id, "content": content})
        elif isinstance(item, _Call):
            if last[-1]["role"] != "assistant":
                turns.append(last := [{"role": "assistant"}])
            function = {"name": flat_name(item.namespace, item.name), "arguments": item.arguments}
            call = {"id": item.call_id, "type": "function", "function": function}
            last[0].setdefault("tool_calls", []).append(call)
            if thoughts:
                last[0].setdefault("reasoning_content", []).extend(thoughts)
                thoughts = []
            if reorders:
                unanswered[item.call_id] = last
        elif (
            reorders
            and item.role == "assistant"
            and len(last) <= len(last[0].get("tool_calls", ()))
        ):
            _add_text(last[0], _content(item.content))
        else:
            turns.append([{"role": item.role, "content": _content(item.content)}])
    messages = [message for turn in turns for message in turn]
    for message in messages:
        if "reasoning_content" in message:
            message["reasoning_content"] = "\n".join(message["reasoning_content"])
    return messages


def _add_text(message: _Fields, more: str | list[_Fields]) -> None:
    if not (parts := message.get("content")):
        message["content"] = more
        return
    if isinstance(parts, str):
        parts = message["content"] = [{"type": "text", "text": parts}]
    parts += [{"type": "text", "text": more}] if isinstance(more, str) else more


def _content(content: str | list[_Part]) -> str | list[_Fields]:
    if isinstance(content, str):
        return content
    if len(content) == 1 and isinstance(content[0], _InputText):
        return content[0].text
    return [_part(part) for part in content]


def _part(part: _Part) -> _Fields:
    if isinstance(part, _InputImage):
        return {"type": "image_url", "image_url": {"url": part.image_url, "detail": part.detail}}
    return {"type": "text", "text": part.text}


def _response_format(flat: _Fields | None) -> _Fields | None:
    if flat is None or flat.get("type") == "text":
        return None
    # A server may know more types than OpenAI does.
    if not isinstance(flat.get("type"), str):
        raise invalid("`text.format.type` must be a name, such as `json_schema` or `json_object`.")
    if flat["type"] == "json_schema":
        if "schema" not in flat:
            raise invalid("`text.format.schema` is required. Put it and `name` beside `type`.")
        return {"type": "json_schema", "json_schema": _without_type(flat)}
    return flat


def _without_type(flat: _Fields) -> _Fields:
    return {name: value for name, value in flat.items() if name != "type"}
