"""Put together the tool calls that a stream sends in fragments."""

import json
import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from keelhaul.backends.arguments import parse, required_members
from keelhaul.backends.chunks import CallFragment, storable
from keelhaul.backends.faults import AttemptError, DemandError
from keelhaul.jobs.messages import FunctionCall, ToolCall
from keelhaul.jobs.request import MAX_LABEL_CHARS
from keelhaul.jobs.tool_choice import name_of
from keelhaul.routing.interface import Fault

MAX_CALLS = 1024

_MOST_RESPACING = 8
_ONE_ID = "tool calls with one id could not be told apart"
# What is left where a parser gives up on JSON that ends inside a literal or a number.
_PARTIAL_TOKEN = re.compile(r"(t(ru?)?|f(a(ls?)?)?|n(ul?)?|-|\.|[eE][+-]?)?\s*")
_ESCAPE = re.compile(r"\\.", re.DOTALL)


@dataclass(slots=True)
class _Call:
    id: str = ""
    name: str = ""
    arguments: list[str] = field(default_factory=list)
    size: int = 0
    # How many fragments it came in.
    pieces: int = 0
    # Whether its name came again after its latest arguments.
    is_named_again: bool = False

    @property
    def has_whole_arguments(self) -> bool:
        ends_an_object = self.arguments and self.arguments[-1].rstrip().endswith("}")
        return bool(ends_an_object) and not _breaks_off("".join(self.arguments))

    def is_repeated_by(self, call_id: str, name: str, arguments: str) -> bool:
        """A server may end a call by sending all of it again, perhaps with other spacing."""
        # The test of size keeps a long call's small pieces from being compared with all of it.
        if not arguments.rstrip().endswith("}") or self.size > _MOST_RESPACING * len(arguments):
            return False
        if name and call_id:
            is_same_call = (call_id, name) == (self.id, self.name)
        elif name:
            # Another call would come as this one did: with an id, or in pieces.
            is_same_call = name == self.name and (bool(self.id) or len(self.arguments) > 1)
        else:
            is_same_call = not self.is_named_again
        is_whole = is_same_call and self.has_whole_arguments
        return is_whole and _plain(arguments) == _plain("".join(self.arguments))


class ToolCalls:
    def __init__(self, tools: Sequence[dict[str, Any]], *, trusts_repeats: bool) -> None:
        functions = (tool.get("function") for tool in tools)
        self._declared = {str(f.get("name")): f for f in functions if isinstance(f, dict)}
        self._offered = set(map(name_of, tools))
        self._required: dict[str, set[str]] = {}
        self._calls: list[_Call] = []
        self._latest_by_index: dict[int | None, _Call] = {}
        # The ids that alone showed a `{}` to be no call by itself.
        self._trusted_ids: set[str] = set()
        # Whether what was taken for one call may as well be two that share an id.
        self._is_in_doubt = False
        self._trusts_repeats = trusts_repeats

    def add(self, fragment: CallFragment) -> int:
        """Returns how many characters it added. Raises AttemptError."""
        call, function = self._latest_by_index.get(fragment.index), fragment.function
        name = function.name or "" if function else ""
        arguments = function.arguments if function else None
        if not isinstance(arguments, str):
            arguments = "" if arguments is None else json.dumps(arguments)
        call_id = fragment.id or ""
        if call and call.is_repeated_by(call_id, name, arguments):
            # A second call would come just as the first did: whole, with that id and name.
            self._is_in_doubt |= bool(name and call_id) and call.pieces == 1
            return len(arguments)
        if call and self._fills_in(call, call_id, name, arguments):
            call.arguments.clear()
            if name and not self._needs_arguments(name):
                self._trusted_ids.add(call_id)
        elif call is None or self._starts_another(call, fragment, name, arguments):
            if len(self._calls) >= MAX_CALLS:
                raise AttemptError(Fault.UNUSABLE, f"the output passed {MAX_CALLS} tool calls")
            call = _Call(call_id or call.id, call.name) if call and not name else _Call()
            self._latest_by_index[fragment.index] = call
            self._calls.append(call)
        heading_chars = len(call.id) + len(call.name)
        call.id = call.id or call_id
        call.pieces += 1
        if name != call.name:  # some servers repeat the name in every fragment
            call.name += name
        if arguments:
            call.arguments.append(arguments)
            call.size += len(arguments)
        call.is_named_again = not arguments and (call.is_named_again or bool(name))
        return len(call.id) + len(call.name) - heading_chars + len(arguments)

    def _fills_in(self, call: _Call, call_id: str, name: str, text: str) -> bool:
        """A server may begin a call with `{}` in place of the arguments that are yet to come."""
        if call.arguments != ["{}"] or call.is_named_again or not text.lstrip().startswith("{"):
            return False
        is_same_call = self._needs_arguments(name) if call_id in ("", name) else call_id == call.id
        return not name or (name == call.name and is_same_call)

    def _needs_arguments(self, name: str) -> bool:
        parameters = self._declared.get(name, {}).get("parameters")
        return isinstance(parameters, dict) and bool(parameters.get("required"))

    def _starts_another(self, call: _Call, fragment: CallFragment, name: str, text: str) -> bool:
        """Some servers give every call the same index, or none, and the same id, or none."""
        if name and fragment.id and call.id and fragment.id != call.id:
            return True
        if name and fragment.index is None and not fragment.id:
            return True
        if name and call.name and name != call.name:
            # A name may also come in pieces, before any arguments.
            is_a_piece = any(each.startswith(call.name + name) for each in self._declared)
            return bool(call.arguments) or (call.name in self._declared and not is_a_piece)
        is_named = name or call.is_named_again
        return bool(is_named) and text.lstrip().startswith("{") and call.has_whole_arguments

    @property
    def is_last_closed(self) -> bool:
        """An empty object does not count, since it may stand for arguments that never came."""
        return bool(parse(self.latest_arguments()))

    @property
    def has_all_arguments(self) -> bool:
        """As `is_last_closed`, but an empty object is all that some tools take."""
        call = self._calls[-1]
        parameters = self._declared.get(call.name, {}).get("parameters")
        takes_some = isinstance(parameters, dict) and bool(parameters.get("properties"))
        return self.is_last_closed or (not takes_some and parse(self.latest_arguments()) == {})

    def latest_arguments(self) -> str:
        return "".join(self._calls[-1].arguments)

    def finished(self, id_prefix: str, *, is_cut: bool) -> tuple[ToolCall, ...]:
        """Raises AttemptError. With `is_cut`, the step's own limit ended the last call."""
        calls: dict[str, ToolCall] = {}
        distinct = self._without_repeats()
        is_in_doubt = self._is_in_doubt or self._trusted_ids or len(distinct) < len(self._calls)
        if is_in_doubt and not self._trusts_repeats:
            raise AttemptError(Fault.UNUSABLE, _ONE_ID)
        for number, call in enumerate(distinct):
            if not call.name:
                raise AttemptError(Fault.UNUSABLE, "a tool call had no name")
            if call.id in calls and call.id in self._trusted_ids:
                raise AttemptError(Fault.UNUSABLE, _ONE_ID)
            # A client answers a call by its id, so each needs one of its own that a step can hold.
            call_id = storable(call.id)
            if not 0 < len(call_id) <= MAX_LABEL_CHARS or call_id in calls:
                call_id = f"{id_prefix}{number}"
            arguments = storable("".join(call.arguments))
            if not (is_cut and call is self._calls[-1]):
                arguments = self._whole_arguments(call.name, arguments)
            function = FunctionCall(storable(call.name), arguments)
            calls[call_id] = ToolCall(call_id, "function", function)
        return tuple(calls.values())

    def _without_repeats(self) -> list[_Call]:
        """A call may come again under another index. An id that is only the name proves nothing."""
        calls: dict[object, _Call] = {}
        for number, call in enumerate(self._calls):
            has_id = call.id not in ("", call.name)
            key = (call.id, call.name, _plain("".join(call.arguments))) if has_id else number
            calls.setdefault(key, call)
        return list(calls.values())

    def _whole_arguments(self, name: str, arguments: str) -> str:
        """vLLM ends a stream that has begun a call with "tool_calls", even if it was aborted."""
        if _breaks_off(arguments) if arguments.strip() else self._lacks_more(name):
            raise AttemptError(Fault.UNUSABLE, "a tool call broke off before its arguments ended")
        if name not in self._offered:
            raise DemandError("the output called a tool that the step does not offer")
        arguments = "{}" if arguments.strip() in ("", "null") else arguments
        if (members := parse(arguments)) is None:
            raise DemandError("a tool call's arguments were not a JSON object")
        if name not in self._required:
            self._required[name] = required_members(self._declared.get(name, {}).get("parameters"))
        if not self._required[name] <= members.keys():
            raise DemandError("a tool call lacked an argument that its tool requires")
        return arguments

    def _lacks_more(self, name: str) -> bool:
        """Whether a call of this name alone lacks its arguments, or the rest of its name."""
        if name in self._declared:
            return self._needs_arguments(name)
        return any(each.startswith(name) for each in self._declared)


def _plain(arguments: str) -> str:
    """One spelling of the JSON, whatever its spaces and the order of its members."""
    try:
        return json.dumps(json.loads(arguments), sort_keys=True)
    except (ValueError, RecursionError):
        return arguments


def _breaks_off(arguments: str) -> bool:
    """Whether it is the start of a JSON object or array."""
    if not arguments.lstrip().startswith(("{", "[")):
        return False
    # The parser would stop at a bad escape, and so never see where the text ends.
    arguments = _ESCAPE.sub("_", arguments)
    try:
        json.loads(arguments, strict=False, parse_int=len)
    except json.JSONDecodeError as error:
        is_in_string = error.msg.startswith("Unterminated string")
        return is_in_string or bool(_PARTIAL_TOKEN.fullmatch(arguments, error.pos))
    except RecursionError:
        pass
    return False
