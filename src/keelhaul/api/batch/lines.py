"""A batch's lines: cut from a file, made into jobs, and answered in OpenAI's shape."""

import codecs
import re
import sys
from dataclasses import dataclass
from typing import Annotated, Any, Literal

import msgspec
from msgspec.structs import replace

from keelhaul.api import limits
from keelhaul.api.chat_job import job_of_chat
from keelhaul.api.chat_reply import ChatFormat, Heading, Outcome, failure_of
from keelhaul.api.parsing import check_size, decode_body, explain
from keelhaul.api.privacy import for_tenant
from keelhaul.api.responses_request import as_chat, has_references, to_store
from keelhaul.api.service import Service
from keelhaul.api.stored_responses import Found
from keelhaul.jobs.problem import Problem, invalid
from keelhaul.jobs.prompt_size import PromptSize
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.steps import early_callers
from keelhaul.jobs.stored_response import StoredResponse
from keelhaul.jobs.view import Job, Rendered

Endpoint = Literal["/v1/chat/completions", "/v1/responses"]
_ID_CHARS = 512
# For a line that cannot be decoded, so that its error still says whose it is.
_CUSTOM_ID = re.compile(rb'"custom_id"\s*:\s*"([^"\\]{1,%d})"' % _ID_CHARS)
# White space, a byte-order mark's bytes, and the mark with which Windows ends a joined file.
_BLANK = b" \t\x1a" + codecs.BOM_UTF8


class _Envelope(msgspec.Struct, forbid_unknown_fields=True):
    custom_id: Annotated[str, msgspec.Meta(min_length=1, max_length=_ID_CHARS)]
    url: str
    body: dict[str, Any]
    method: Literal["POST"] = "POST"


class LineCutter:
    """Gives each line that is not blank, with its number. It keeps no more than a body's limit."""

    def __init__(self) -> None:
        self.count = self._number = 0
        self._rest, self._follows_return = bytearray(), False

    @property
    def held_bytes(self) -> int:
        return len(self._rest)

    def cut(self, data: bytes) -> list[tuple[int, bytes]]:
        """`data` must not be empty. Give a line feed after the last."""
        data = data.removeprefix(b"\n") if self._follows_return else data
        self._follows_return = data.endswith(b"\r")
        texts = data.replace(b"\r\n", b"\n").replace(b"\r", b"\n").split(b"\n")
        self._rest += texts[0][: limits.BODY_BYTES + 1 - len(self._rest)]
        if len(texts) == 1:
            return []
        texts[0], self._rest = bytes(self._rest), bytearray(texts.pop())
        numbered = enumerate(texts, self._number + 1)
        lines = [(number, text) for number, text in numbered if text and text.strip(_BLANK)]
        self._number += len(texts)
        self.count += len(lines)
        if self.count > limits.BATCH_LINES:
            detail = f"The file passes the limit of {limits.BATCH_LINES:,} lines."
            raise Problem(413, "too_large", detail)
        return lines


@dataclass(slots=True)
class Line:
    """All that is kept of a line until its batch ends."""

    number: int
    size: int
    custom_id: str | None = None
    model: str | None = None
    shows_reasoning: bool = False
    job_id: str | None = None
    # A status, a code and a message.
    refusal: tuple[int, str, str] | None = None

    def refuse(self, problem: Problem) -> None:
        # Many lines are often wrong in the same way.
        self.refusal = problem.status, problem.code, sys.intern(problem.detail)

    def decode(self, text: bytes, endpoint: str, earlier: dict[str, int]) -> dict[str, Any]:
        """Its request's body. `earlier` has the lines so far by `custom_id`, and gains this one."""
        try:
            check_size(len(text))
            given = decode_body(text, dict[str, Any])
            envelope = msgspec.convert(given, _Envelope)
        except (Problem, msgspec.ValidationError) as error:
            if found := _CUSTOM_ID.search(text):
                self.custom_id = found[1].decode(errors="replace")
            problem = error if isinstance(error, Problem) else invalid(explain(error, _Envelope))
            detail = problem.detail.replace("The body", "The line", 1)
            raise Problem(problem.status, problem.code, detail) from None
        self.custom_id, body = envelope.custom_id, envelope.body
        if (first := earlier.setdefault(self.custom_id, self.number)) != self.number:
            raise invalid(f"`custom_id` is the same as that of line {first}.")
        if envelope.url != endpoint:
            raise invalid(f"`url` must be the batch's `endpoint`, {endpoint}.")
        self.model = sys.intern(str(body.get("model"))[:_ID_CHARS])
        self.shows_reasoning = body.get("include_reasoning") is True
        return {name: value for name, value in body.items() if value is not None}

    def answer(self, batch_id: str, read: Rendered) -> bytes | None:
        """Its row, from its ended job with the request. If that failed, the line is refused."""
        job = msgspec.json.decode(for_tenant(read).json, type=Job)
        if job.error is not None:
            self.refuse(failure_of(job.id, job.error))
            return None
        body: object
        if read.response is not None:
            stored = msgspec.json.decode(read.response, type=StoredResponse)
            body = Found(job, 0, stored, is_live=False).shown()
        else:
            request = msgspec.convert(job.request, JobRequest)
            outcome = Outcome.of(job, [PromptSize.of(request, step) for step in request.steps])
            heading = Heading(job.id, int(job.created_at), self.model)
            form = ChatFormat(heading, with_usage=False, shows_reasoning=self.shows_reasoning)
            body = form.whole(outcome)
        return self._row(batch_id, 200, body, None)

    def failure(self, batch_id: str) -> bytes:
        assert self.refusal is not None
        status, code, detail = self.refusal
        error = {"code": code, "message": f"Line {self.number}: {detail}", "line": self.number}
        return self._row(batch_id, status, {"error": error}, error)

    def _row(self, batch_id: str, status: int, body: object, error: object) -> bytes:
        response = {"status_code": status, "request_id": self.job_id or "", "body": body}
        row = {"id": f"{batch_id}_{self.number}", "custom_id": self.custom_id}
        return msgspec.json.encode(row | {"response": response, "error": error}) + b"\n"


def job_of_line(service: Service, tenant: str, endpoint: str, body: dict[str, Any]) -> JobRequest:
    is_response = endpoint == "/v1/responses"
    if is_response and has_references(body):
        raise invalid("A batch's line cannot refer to an earlier response.")
    chat, request = job_of_chat(service, tenant, as_chat(body) if is_response else body)
    if chat.stream:
        raise invalid("`stream` cannot be true in a batch.")
    if early_callers(request.steps):
        raise invalid("`model` is a workflow that may wait for tools' results, as no batch can.")
    # The job must be kept until its answer has been copied, whatever `store` says.
    response = to_store(body) if is_response else None
    return replace(request, priority="background", is_unstored=False, response=response)
