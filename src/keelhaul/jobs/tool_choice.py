"""What a step asks of its tool calls, in each of the forms that clients write that in."""

from collections.abc import Sequence
from typing import Any, NamedTuple


class ToolChoice(NamedTuple):
    # "none", "auto" or "required".
    mode: str = "auto"
    # The only tools that may be called, or None for any.
    names: frozenset[str] | None = None

    @classmethod
    def of(cls, choice: str | dict[str, Any] | None) -> "ToolChoice":
        if not isinstance(choice, dict):
            return cls(choice or "auto")
        if choice.get("type") != "allowed_tools":
            name = name_of(choice)
            return cls() if name is None else cls("required", frozenset([name]))
        # A chat nests these members, and a response does not.
        members = nested if isinstance(nested := choice.get("allowed_tools"), dict) else choice
        tools = members.get("tools")
        names = map(name_of, tools if isinstance(tools, list) else ())
        mode = "required" if members.get("mode") == "required" else "auto"
        return cls(mode, frozenset(filter(None, names)))


def strict_schemas(tools: Sequence[dict[str, Any]]) -> dict[str, object]:
    functions = [each for tool in tools if isinstance(each := tool.get("function"), dict)]
    return {
        str(function.get("name")): function["parameters"]
        for function in functions
        if function.get("strict") is True and isinstance(function.get("parameters"), dict)
    }


def name_of(tool: object) -> str | None:
    if not isinstance(tool, dict):
        return None
    nested = tool.get(str(tool.get("type", "function")))
    name = (nested if isinstance(nested, dict) else tool).get("name")
    return name if isinstance(name, str) else None
