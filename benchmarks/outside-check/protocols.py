"""One conversation in each of the three chat protocols, and what their replies say."""

import json
import re
from dataclasses import dataclass, field
from types import MappingProxyType

PARAMETERS = {"type": "object", "properties": {"query": {"type": "string"}}, "required": ["query"]}
CHAT_TOOL = {"type": "function", "function": {"name": "look", "parameters": PARAMETERS}}


@dataclass
class Turn:
    """A user's message, a tool's result (`user` with a `call_id`) or an answer."""

    role: str
    text: str = ""
    call_id: str = ""
    arguments: str = ""


@dataclass
class Answer(Turn):
    role: str = "assistant"
    id: str = ""
    reasoning: str = ""
    is_whole: bool = False
    error: str | None = None
    connections: int = 0
    sequence: list = field(default_factory=list)

    @property
    def job(self):
        named = re.search(r"job_[0-9a-f]+", f"{self.id} {self.error}")
        return named and named[0]


class Chat:
    path = "/v1/chat/completions"
    asks_for_reasoning = MappingProxyType({"include_reasoning": True})

    def body(self, turns, has_tools):
        tools = [CHAT_TOOL]
        return {
            "messages": list(map(self.message, turns)),
            **({"tools": tools} if has_tools else {}),
        }

    def message(self, turn):
        if not turn.call_id:
            return {"role": turn.role, "content": turn.text}
        if turn.role == "user":
            return {"role": "tool", "tool_call_id": turn.call_id, "content": turn.text}
        function = {"name": "look", "arguments": turn.arguments}
        call = {"id": turn.call_id, "type": "function", "function": function}
        return {"role": "assistant", "content": turn.text, "tool_calls": [call]}

    def read(self, answer, event):
        answer.id = event.get("id", answer.id)
        if "error" in event:
            answer.error = json.dumps(event["error"])
        for choice in event.get("choices", ()):
            part = choice.get("delta") or choice.get("message") or {}
            answer.text += part.get("content") or ""
            answer.reasoning += part.get("reasoning_content") or ""
            for call in part.get("tool_calls") or ():
                answer.call_id = call.get("id") or answer.call_id
                answer.arguments += call["function"].get("arguments") or ""
            answer.is_whole |= bool(choice.get("finish_reason"))


class Responses:
    path = "/v1/responses"
    asks_for_reasoning = MappingProxyType({"reasoning": {"summary": "auto"}})

    def body(self, turns, has_tools):
        tools = [{"type": "function", "name": "look", "parameters": PARAMETERS}]
        items = [item for turn in turns for item in self.items(turn)]
        return {"input": items, **({"tools": tools} if has_tools else {})}

    def items(self, turn):
        if turn.role == "user" and turn.call_id:
            yield {"type": "function_call_output", "call_id": turn.call_id, "output": turn.text}
            return
        if turn.text:
            yield {"role": turn.role, "content": turn.text}
        if turn.call_id:
            call = {"call_id": turn.call_id, "name": "look", "arguments": turn.arguments}
            yield {"type": "function_call", **call}

    def read(self, answer, event):
        kind = event.get("type", "")
        if event.get("object") == "response":
            answer.id, answer.is_whole = event["id"], event["status"] == "completed"
            for item in event["output"]:
                if item["type"] == "message":
                    answer.text += "".join(part["text"] for part in item["content"])
                elif item["type"] == "function_call":
                    answer.call_id, answer.arguments = item["call_id"], item["arguments"]
            return
        answer.sequence.append(event.get("sequence_number"))
        answer.id = event.get("response", {}).get("id", answer.id)
        answer.call_id = event.get("item", {}).get("call_id", answer.call_id)
        if kind == "response.output_text.delta":
            answer.text += event["delta"]
        elif kind == "response.function_call_arguments.delta":
            answer.arguments += event["delta"]
        elif kind.startswith("response.reasoning") and kind.endswith("delta"):
            answer.reasoning += event["delta"]
        elif kind == "error":
            answer.error = json.dumps(event)
        answer.is_whole |= kind == "response.completed"


class Messages:
    path = "/v1/messages"
    asks_for_reasoning = MappingProxyType({"thinking": {"type": "enabled", "budget_tokens": 1024}})

    def body(self, turns, has_tools):
        tools = {"tools": [{"name": "look", "input_schema": PARAMETERS}]} if has_tools else {}
        messages = [{"role": turn.role, "content": list(self.blocks(turn))} for turn in turns]
        return {"messages": messages, "max_tokens": 4000, **tools}

    def blocks(self, turn):
        if turn.role == "user" and turn.call_id:
            yield {"type": "tool_result", "tool_use_id": turn.call_id, "content": turn.text}
            return
        if turn.text:
            yield {"type": "text", "text": turn.text}
        if turn.call_id:
            arguments = json.loads(turn.arguments)
            yield {"type": "tool_use", "id": turn.call_id, "name": "look", "input": arguments}

    def read(self, answer, event):
        kind, delta = event.get("type"), event.get("delta", {})
        if kind == "message":
            answer.id, answer.is_whole = event["id"], True
            for block in event["content"]:
                answer.text += block.get("text", "")
                if block["type"] == "tool_use":
                    answer.call_id, answer.arguments = block["id"], json.dumps(block["input"])
            return
        if kind in ("text", "thinking", "input_json"):
            return  # The SDK's helper adds these.
        answer.id = event.get("message", {}).get("id", answer.id) if kind != "error" else answer.id
        answer.call_id = event.get("content_block", {}).get("id", answer.call_id)
        answer.text += delta.get("text", "")
        answer.reasoning += delta.get("thinking", "")
        answer.arguments += delta.get("partial_json", "")
        answer.is_whole |= kind == "message_stop"
        if kind == "error":
            answer.error = json.dumps(event)


PROTOCOLS = {"chat": Chat(), "responses": Responses(), "messages": Messages()}
