"""The headers by which an agent says that its calls are one piece of work, and tags them."""

import re
from collections.abc import Collection, Mapping
from typing import NamedTuple

from aiohttp import web
from msgspec.structs import replace

from keelhaul.jobs.problem import Problem
from keelhaul.jobs.request import (
    DEFAULT_KIND,
    MAX_LABEL_CHARS,
    MAX_TAG_CHARS,
    MAX_TAGS,
    MAX_TIMEOUT_S,
    JobRequest,
)
from keelhaul.jobs.sessions import BeforeHeaders, SessionCall

SESSION, DEADLINE = "Keelhaul-Session", "Keelhaul-Deadline"
WORKFLOW, STEP = "Keelhaul-Workflow", "Keelhaul-Step"
TAGS = "Keelhaul-Tags"
NAMES = SESSION, DEADLINE, WORKFLOW, STEP, TAGS
# Above 0 and at most `MAX_TIMEOUT_S`. A header is text, so its schema can say that in no other way.
_BELOW_MOST = "[0-9]{0,6}|1[0-9]{6}|2[0-4][0-9]{5}|25[0-8][0-9]{4}|259[01][0-9]{3}"
SECONDS = rf"^(?=.*[1-9])(({_BELOW_MOST})(\.[0-9]{{0,30}})?|2592000(\.0)?)$"
_TAG = rf"[^,\s]([^,]{{0,{MAX_TAG_CHARS - 2}}}[^,\s])?"
TAG_LIST = rf"^{_TAG}( *, *{_TAG}){{0,{MAX_TAGS - 1}}}$"


class SessionHeaders(NamedTuple):
    session: str | None
    deadline_s: float | None
    workflow: str | None
    step: str | None
    tags: tuple[str, ...] = ()

    @classmethod
    def of(cls, http: web.BaseRequest) -> "SessionHeaders | None":
        headers = http.headers
        if not any(name in headers for name in NAMES):
            return None
        session, workflow, step = (_label(headers, name) for name in (SESSION, WORKFLOW, STEP))
        return cls(session, _seconds(headers.get(DEADLINE)), workflow, step, tags_of(http))

    def apply(
        self,
        request: JobRequest,
        *,
        has_deadline: bool,
        has_workflow: bool,
        unnamed: Collection[int],
    ) -> JobRequest:
        """The body's own fields stay. `unnamed` are the steps whose kinds it leaves open."""
        kinds = {index: request.steps[index].kind for index in unnamed if self.step is not None}
        own = {index: None if kind == DEFAULT_KIND else kind for index, kind in kinds.items()}
        before = BeforeHeaders(request.workflow, request.deadline_s, own, len(request.tags))
        tags = _few((*request.tags, *[tag for tag in self.tags if tag not in request.tags]))
        request = replace(request, before_headers=before, tags=tags)
        if self.workflow is not None and not has_workflow:
            request = replace(request, workflow=self.workflow)
        if self.step is not None:
            steps = [
                replace(step, kind=self.step) if index in unnamed else step
                for index, step in enumerate(request.steps)
            ]
            request = replace(request, steps=tuple(steps))
        if self.session is not None:
            call = SessionCall(self.session, self.deadline_s, shares_deadline=not has_deadline)
            return replace(request, session=call)
        if self.deadline_s is not None and not has_deadline:
            return replace(request, deadline_s=self.deadline_s)
        return request


def unnamed_in_workflow(request: JobRequest) -> list[int]:
    """A workflow of several steps keeps the kinds that tell them apart."""
    return [
        index
        for index, step in enumerate(request.steps)
        if len(request.steps) == 1 or step.kind == DEFAULT_KIND
    ]


def _label(headers: Mapping[str, str], name: str) -> str | None:
    if (text := headers.get(name)) is None:
        return None
    if not _is_text(text, MAX_LABEL_CHARS):
        detail = f"{name} must be 1 to {MAX_LABEL_CHARS} characters of UTF-8."
        raise Problem(400, "invalid_request", detail)
    return text


def tags_of(http: web.BaseRequest) -> tuple[str, ...]:
    """A tag that was dropped would make an erasure miss its job, so every line counts."""
    tags = [tag.strip(" \t") for line in http.headers.getall(TAGS, []) for tag in line.split(",")]
    if not all(_is_text(tag, MAX_TAG_CHARS) for tag in tags):
        detail = f"{TAGS} must be tags of 1 to {MAX_TAG_CHARS} characters of UTF-8, between commas."
        raise Problem(400, "invalid_request", detail)
    return _few(tuple(dict.fromkeys(tags)))


def _few(tags: tuple[str, ...]) -> tuple[str, ...]:
    if len(tags) > MAX_TAGS:
        detail = f"A job may have {MAX_TAGS} tags, counting those of {TAGS} and of its body."
        raise Problem(400, "invalid_request", detail)
    return tags


def _is_text(text: str, most_chars: int) -> bool:
    return 0 < len(text) <= most_chars and text == text.encode(errors="replace").decode()


def _seconds(text: str | None) -> float | None:
    if text is None:
        return None
    if not re.fullmatch(SECONDS, text):
        detail = f"{DEADLINE} must be seconds, such as 30 or 2.5: above 0, up to {MAX_TIMEOUT_S}."
        raise Problem(400, "invalid_request", detail)
    return float(text)
