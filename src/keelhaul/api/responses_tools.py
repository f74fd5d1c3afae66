"""The tools of a request to the Responses API, as those of a chat, which has no namespaces."""

from collections import defaultdict
from typing import Any, Literal

import msgspec
from msgspec.structs import asdict, replace

from keelhaul.api import limits
from keelhaul.jobs.problem import Problem, invalid

_Fields = dict[str, Any]


class _Tool(msgspec.Struct, forbid_unknown_fields=True, tag="function"):
    name: str
    description: str | None = None
    parameters: _Fields | None = None
    strict: bool | None = None


class _Namespace(msgspec.Struct, forbid_unknown_fields=True, tag="namespace"):
    name: str
    tools: list[_Tool]
    description: str | None = None


class _CachedSearch(msgspec.Struct, forbid_unknown_fields=True, tag="web_search"):
    """Codex offers this by default. There are no cached pages to search, so it is left out."""

    external_web_access: bool


class _ToolChoice(msgspec.Struct, forbid_unknown_fields=True, tag="function"):
    name: str
    namespace: str | None = None


class _AllowedTools(msgspec.Struct, forbid_unknown_fields=True, tag="allowed_tools"):
    mode: Literal["auto", "required"]
    tools: list[_ToolChoice]


Tools = list[_Tool | _Namespace | _CachedSearch]
Choice = Literal["auto", "none", "required"] | _ToolChoice | _AllowedTools


def flat_name(namespace: str | None, name: str) -> str:
    return f"{namespace}__{name}" if namespace else name


def namespaced_names(body: _Fields) -> dict[str, tuple[str, str]]:
    """By the name that a model sees: the namespace and the name. `chat_tools` took the body."""
    return {
        flat_name(group["name"], tool["name"]): (group["name"], tool["name"])
        for group in body.get("tools", ())
        for tool in group.get("tools", ())
    }


def chat_tools(given: Tools, body: _Fields) -> list[_Fields]:
    """Each tool of a namespace begins with the namespace's name and description."""
    if namespaces := [each for each in given if isinstance(each, _Namespace)]:
        _check_flat_size(namespaces, body)
    tools: list[_Tool] = []
    for each in given:
        if isinstance(each, _Tool):
            tools.append(each)
        elif isinstance(each, _Namespace):
            tools += [_flattened(each, tool) for tool in each.tools]
        elif each.external_web_access:
            raise invalid("`tools` cannot hold a `web_search`, since no built-in tool is run.")
    if namespaces and len({tool.name for tool in tools}) < len(tools):
        raise invalid("`tools` has two of one name, once each has its namespace and __ in front.")
    return [_function(tool) for tool in tools]


def chat_choice(choice: Choice | None, tools: Tools) -> str | _Fields | None:
    """For tools that `chat_tools` has taken."""
    if choice is None or isinstance(choice, str):
        return choice
    meanings = _meanings(tools)
    if isinstance(choice, _ToolChoice):
        return _function(_Tool(_chosen_name(choice, meanings)))
    # A short name may stand for a long one, so none is given twice.
    names = dict.fromkeys(_chosen_name(each, meanings) for each in choice.tools)
    allowed = {"mode": choice.mode, "tools": [_function(_Tool(name)) for name in names]}
    return {"type": "allowed_tools", "allowed_tools": allowed}


def _check_flat_size(namespaces: list[_Namespace], body: _Fields) -> None:
    """This comes before the copies are made, since a small body can ask for gigabytes of them."""
    size = len(msgspec.json.encode(body))
    for each in namespaces:
        size += len(msgspec.json.encode([each.name, each.description])) * (len(each.tools) - 1)
    if size > limits.BODY_BYTES:
        detail = (
            f"The body passes the size limit of {limits.BODY_BYTES >> 20} MiB, "
            "once each tool has the name and description of its namespace."
        )
        raise Problem(413, "too_large", detail)


def _flattened(namespace: _Namespace, tool: _Tool) -> _Tool:
    description = "\n\n".join(filter(None, [namespace.description, tool.description]))
    return replace(tool, name=flat_name(namespace.name, tool.name), description=description or None)


def _meanings(tools: Tools) -> dict[str, list[str]]:
    """The flat names that `NAMESPACE.NAME` or a bare name may mean. A plain tool's is its own."""
    meanings = defaultdict(list)
    for each in tools:
        if isinstance(each, _Namespace):
            for tool in each.tools:
                for name in tool.name, f"{each.name}.{tool.name}":
                    meanings[name].append(flat_name(each.name, tool.name))
    return {**meanings, **{each.name: [each.name] for each in tools if isinstance(each, _Tool)}}


def _chosen_name(choice: _ToolChoice, meanings: dict[str, list[str]]) -> str:
    if choice.namespace or choice.name not in meanings:
        return flat_name(choice.namespace, choice.name)
    name, *others = meanings[choice.name]
    if others:
        cause = "which several namespaces have. Write it as NAMESPACE.NAME"
        raise invalid(f"`tool_choice` names {choice.name[:80]!r}, {cause}.")
    return name


def _function(tool: _Tool) -> _Fields:
    fields = {name: value for name, value in asdict(tool).items() if value is not None}
    return {"type": "function", "function": fields}
