"""Put together the tool calls that a stream sends in fragments."""

import json
from dataclasses import dataclass, field

from keelhaul.backends.chunks import CallFragment, storable
from keelhaul.backends.faults import AttemptError
from keelhaul.jobs.messages import FunctionCall, ToolCall
from keelhaul.routing.interface import Fault

MAX_CALLS = 1024


@dataclass(slots=True)
class _Call:
    id: str
    name: str = ""
    arguments: list[str] = field(default_factory=list)


class ToolCalls:
    def __init__(self) -> None:
        self._calls: list[_Call] = []
        self._latest_by_index: dict[int | None, _Call] = {}

    def add(self, fragment: CallFragment) -> int:
        """Returns how many characters it held. Raises AttemptError."""
        call, function = self._latest_by_index.get(fragment.index), fragment.function
        name = function.name or "" if function else ""
        # Some servers give every call the same index, or none, so a new id also starts a call.
        has_new_id = call is not None and call.id and fragment.id not in (None, "", call.id)
        if call is None or (name and (has_new_id or (fragment.index is None and not fragment.id))):
            if len(self._calls) >= MAX_CALLS:
                raise AttemptError(Fault.UNUSABLE, f"the output passed {MAX_CALLS} tool calls")
            call = self._latest_by_index[fragment.index] = _Call("")
            self._calls.append(call)
        call.id = call.id or fragment.id or ""
        if name != call.name:  # some servers repeat the name in every fragment
            call.name += name
        arguments = function.arguments if function else None
        if arguments is None:
            arguments = ""
        elif not isinstance(arguments, str):
            arguments = json.dumps(arguments)
        call.arguments.append(arguments)
        return len(fragment.id or "") + len(name) + len(arguments)

    def latest_arguments(self) -> str:
        return "".join(self._calls[-1].arguments)

    def whole(self, id_prefix: str) -> tuple[ToolCall, ...]:
        """Raises AttemptError. A client answers a call by its id, so each gets one of its own."""
        calls: dict[str, ToolCall] = {}
        for number, call in enumerate(self._calls):
            if not call.name:
                raise AttemptError(Fault.UNUSABLE, "a tool call had no name")
            call_id = storable(call.id)
            if not call_id or call_id in calls:
                call_id = f"{id_prefix}{number}"
            function = FunctionCall(storable(call.name), storable("".join(call.arguments)) or "{}")
            calls[call_id] = ToolCall(call_id, "function", function)
        return tuple(calls.values())
