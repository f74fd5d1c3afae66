"""A job's outcome in the shape of OpenAI's Responses API."""

import itertools
from typing import Any, ClassVar, Literal

import msgspec

from keelhaul.api import limits
from keelhaul.api.chat_reply import Heading, Outcome, Place
from keelhaul.api.responses_request import OWN_REASONING
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import MAX_LABEL_CHARS
from keelhaul.jobs.stored_response import StoredResponse
from keelhaul.jobs.view import JobError

_Status = Literal["in_progress", "completed", "incomplete", "failed", "cancelled"]
_Item = dict[str, Any]
_FAILURE_CODES = {"context_exceeded": "context_length_exceeded", "rejected": "invalid_prompt"}


class Response(msgspec.Struct):
    """`id` is the job's, with a number after it if the job has answered before."""

    id: str
    object: Literal["response"]
    created_at: int
    model: str | None
    status: _Status
    output: list[_Item] = []
    usage: dict[str, Any] | None = None
    incomplete_details: dict[str, str] | None = None
    error: dict[str, str] | None = None
    # Some clients parse a streamed answer only if this names the format that they asked for.
    text: dict[str, Any] = {}
    # Typed clients require these echoes of the request, which is not kept while its job runs.
    tools: tuple[()] = ()
    tool_choice: str = "auto"
    parallel_tool_calls: bool = True


def response_id(job_id: str, turn: int) -> str:
    """A job that waits for tools gives a response in each turn. See `chat_turns`."""
    return f"{job_id}-{turn}" if turn else job_id


class ResponsesFormat:
    has_fixed_frame: ClassVar = False

    def __init__(self, heading: Heading, asked: StoredResponse) -> None:
        self.place, self.streams_reasoning = Place(), asked.shows_reasoning
        self._namespaced, self._shows_reasoning = asked.namespaced, asked.shows_reasoning
        self._heading, self._id = heading, response_id(heading.id, heading.turn)
        self._text = {"format": _echo_of(asked.text_format or {"type": "text"})}
        self._message_id = f"msg_{self._id}"

    def whole(self, outcome: Outcome) -> Response:
        response = self._response("incomplete" if outcome.truncated else "completed")
        if outcome.text:
            response.output.append(self._message(response.status, [_part(outcome.text)]))
        if thoughts := outcome.reasoning_to_show(is_asked_for=self._shows_reasoning):
            item = self._reasoning(thoughts, max(self.place.reasoning_blocks - 1, 0))
            # Unless it is asked for, a live stream has sent the text before it is known.
            response.output.insert(0 if self._shows_reasoning else 1, item)
        response.output += itertools.starmap(self._call, enumerate(outcome.tool_calls))
        cached = outcome.usage.cached_tokens
        response.usage = {
            "input_tokens": outcome.usage.prompt_tokens,
            "input_tokens_details": {"cached_tokens": cached, "cache_write_tokens": 0},
            "output_tokens": outcome.usage.completion_tokens,
            "output_tokens_details": {"reasoning_tokens": outcome.usage.reasoning_tokens},
            "total_tokens": outcome.usage.total_tokens,
        }
        if outcome.truncated:
            response.incomplete_details = {"reason": "max_output_tokens"}
        return response

    def unanswered(self, error: JobError | None = None) -> Response:
        """For a job that still runs, or that ended with this error."""
        if error is None or error.code == "cancelled":
            return self._response("in_progress" if error is None else "cancelled")
        return self._failed(error.code, error.message)

    def opening(self) -> bytes:
        return self._event("created", response=self._response("in_progress")) + self._in_progress()

    def reasoning(self, text: str) -> bytes:
        index, events = self.place.reasoning_blocks, b""
        if not self.place.is_in_reasoning:
            self.place.is_in_reasoning, item = True, self._reasoning("", index)
            events = self._event("output_item.added", output_index=index, item=item)
        return events + self._event("reasoning_text.delta", **self._in_reasoning(index), delta=text)

    def end_reasoning(self, whole: str | None) -> bytes:
        """A block that was given up ends empty, so that a client does not send it back."""
        index, self.place.is_in_reasoning = self.place.reasoning_blocks, False
        self.place.reasoning_blocks += 1
        item = self._reasoning(whole or "", index) | ({} if whole else {"status": "incomplete"})
        events = self._event("reasoning_text.done", **self._in_reasoning(index), text=whole or "")
        return events + self._event("output_item.done", output_index=index, item=item)

    def text(self, text: str) -> bytes:
        events, place = b"", self._in_text()
        if not self.place.is_in_text:
            self.place.is_in_text, item = True, self._message("in_progress", [])
            index = self.place.reasoning_blocks
            events += self._event("output_item.added", output_index=index, item=item)
            events += self._event("content_part.added", **place, part=_part(""))
        return events + self._event("output_text.delta", **place, delta=text, logprobs=[])

    def heartbeat(self) -> bytes:
        # `in_progress` stands for the whole response so far, and would take the text back.
        if self.place.is_in_text:
            return self.text("")
        if self.place.is_in_reasoning:
            return self.reasoning("")
        return self._in_progress()

    def closing(self, outcome: Outcome) -> bytes:
        response, events, first = self.whole(outcome), [], self.place.reasoning_blocks
        if not first:
            response.output.sort(key=lambda item: item["type"] != "message")
        unsent = [item for item in response.output if not (first and item["type"] == "reasoning")]
        for index, item in enumerate(unsent, first):
            if item["type"] == "message":
                text, place = outcome.text, self._in_text()
                events.append(self._event("output_text.done", **place, text=text, logprobs=[]))
                events.append(self._event("content_part.done", **place, part=_part(text)))
            elif item["type"] == "reasoning":
                events += self._reasoning_events(index, item)
            else:
                events += self._call_events(index, item)
            events.append(self._event("output_item.done", output_index=index, item=item))
        return b"".join(events) + self._event(response.status, response=response)

    def error(self, problem: Problem) -> bytes:
        # Some clients read the event's own members, and some only a nested object.
        error = {"message": problem.detail, "code": problem.code, "param": None}
        # Codex reads only the second, and goes by its code to retry, shorten its history or stop.
        events = self._encoded("error", error | {"error": error})
        return events + self._event("failed", response=self._failed(problem.code, problem.detail))

    def _failed(self, code: str, message: str) -> Response:
        failed = self._response("failed")
        failed.error = {"code": _FAILURE_CODES.get(code, "server_error"), "message": message}
        return failed

    def _in_progress(self) -> bytes:
        return self._event("in_progress", response=self._response("in_progress"))

    def _in_text(self) -> dict[str, Any]:
        index = self.place.reasoning_blocks
        return {"item_id": self._message_id, "output_index": index, "content_index": 0}

    def _in_reasoning(self, index: int) -> dict[str, Any]:
        return {"item_id": self._reasoning_id(index), "output_index": index, "content_index": 0}

    def _reasoning_id(self, block: int) -> str:
        return f"rs_{self._id}_{block}" if block else f"rs_{self._id}"

    def _reasoning_events(self, index: int, item: _Item) -> list[bytes]:
        place = self._in_reasoning(index) | {"item_id": item["id"]}
        text = item["content"][0]["text"]
        return [
            self._event("output_item.added", output_index=index, item=item | {"content": []}),
            self._event("reasoning_text.delta", **place, delta=text),
            self._event("reasoning_text.done", **place, text=text),
        ]

    def _call_events(self, index: int, item: _Item) -> list[bytes]:
        place, arguments = {"item_id": item["id"], "output_index": index}, item["arguments"]
        begun = item | {"arguments": "", "status": "in_progress"}
        whole = {"arguments": arguments, "name": item["name"]}
        return [
            self._event("output_item.added", output_index=index, item=begun),
            self._event("function_call_arguments.delta", **place, delta=arguments),
            self._event("function_call_arguments.done", **place, **whole),
        ]

    def _response(self, status: _Status) -> Response:
        heading = self._heading
        return Response(
            self._id, "response", heading.created, heading.model, status, text=self._text
        )

    def _message(self, status: _Status, content: list[_Item]) -> _Item:
        item = {"id": self._message_id, "type": "message", "role": "assistant"}
        return {**item, "status": status, "content": content}

    def _reasoning(self, text: str, block: int) -> _Item:
        item: _Item = {"id": self._reasoning_id(block), "type": "reasoning"}
        item |= {"summary": [], "content": []}
        if text:
            item["content"] = [{"type": "reasoning_text", "text": text}]
            item["encrypted_content"] = OWN_REASONING + text
        return item

    def _call(self, number: int, call: ToolCall) -> _Item:
        namespace, name = self._namespaced.get(call.function.name, (None, call.function.name))
        return {
            "id": f"fc_{self._id}_{number}",
            "type": "function_call",
            "status": "completed",
            "call_id": call.id,
            **({"namespace": namespace} if namespace else {}),
            "name": name,
            "arguments": call.function.arguments,
        }

    def _event(self, kind: str, /, **fields: Any) -> bytes:
        return self._encoded(f"response.{kind}", fields)

    def _encoded(self, kind: str, fields: dict[str, Any]) -> bytes:
        self.place.events += 1
        return numbered_event(kind, self.place.events - 1, fields)


def numbered_event(kind: str, number: int, fields: dict[str, Any]) -> bytes:
    data = msgspec.json.encode({"type": kind, "sequence_number": number} | fields)
    return b"event: %b\ndata: %b\n\n" % (kind.encode(), data)


def _echo_of(text_format: dict[str, Any]) -> msgspec.Raw:
    """Encoded, since a schema takes far more memory as objects. Clients go by its `type`."""
    if len(encoded := msgspec.json.encode(text_format)) > limits.ECHOED_FORMAT_BYTES:
        labels = {key: str(text_format.get(key, ""))[:MAX_LABEL_CHARS] for key in ("type", "name")}
        encoded = msgspec.json.encode(labels | {"schema": {}})
    return msgspec.Raw(encoded)


def _part(text: str) -> _Item:
    return {"type": "output_text", "text": text, "annotations": []}
