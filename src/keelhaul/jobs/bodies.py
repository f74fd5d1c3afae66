"""Jobs as clients and workflows write them, with the rules for a new one.

Each type here narrows one that is stored. Those have no rules and pass over unknown fields, so a
stored job still opens after a rule is tightened or a field is added.
"""

from operator import attrgetter
from typing import Annotated, Any, Literal

import msgspec
from msgspec import UNSET, Meta
from msgspec.structs import force_setattr

from keelhaul.jobs.messages import FunctionCall, ImagePart, ImageUrl, Message, TextPart, ToolCall
from keelhaul.jobs.open_calls import TextResult
from keelhaul.jobs.request import (
    DEFAULT_KIND,
    MAX_ITEMS,
    MAX_LABEL_CHARS,
    MAX_MESSAGES,
    MAX_NAMED_MODELS,
    MAX_ROUNDS,
    MAX_STEPS,
    MAX_STEPS_IN_ALL,
    MAX_TAGS,
    Append,
    ForEach,
    JobFields,
    Label,
    Repeat,
    Seconds,
    SkipIf,
    StepRequest,
    Tag,
    Tokens,
    Until,
)
from keelhaul.jobs.trials import Trial

Ignored = Annotated[Any, Meta(description="Accepted and dropped.")]
# The hidden tags of sessions, files and batches begin with NUL.
_OwnTag = Annotated[Tag, Meta(pattern=r"^[^\x00]")]
Detail = Literal["auto", "low", "high", "original"]


def _drop(echoed: msgspec.Struct, *names: str) -> None:
    """Clients send earlier replies back with bookkeeping of their own, which no model reads."""
    for name in names:
        force_setattr(echoed, name, None)


class TextPartBody(TextPart, frozen=True, forbid_unknown_fields=True):
    annotations: Ignored = None
    cache_control: Ignored = None
    id: Ignored = None
    index: Ignored = None
    prompt_cache_breakpoint: Ignored = None

    def __post_init__(self) -> None:
        _drop(self, "annotations", "cache_control", "id", "index", "prompt_cache_breakpoint")


class ImageUrlBody(ImageUrl, frozen=True, forbid_unknown_fields=True):
    """`url` is a base64 data URL of a PNG, JPEG, GIF or WebP image. Nothing is fetched."""

    detail: Detail | None = None


class ImagePartBody(ImagePart, frozen=True, forbid_unknown_fields=True):
    """Only in a user's message or a tool's result."""

    image_url: ImageUrlBody
    cache_control: Ignored = None
    prompt_cache_breakpoint: Ignored = None

    def __post_init__(self) -> None:
        _drop(self, "cache_control", "prompt_cache_breakpoint")


class FunctionCallBody(FunctionCall, frozen=True, forbid_unknown_fields=True):
    parsed_arguments: Ignored = None

    def __post_init__(self) -> None:
        if self.parsed_arguments is not None:
            _drop(self, "parsed_arguments")


class ToolCallBody(ToolCall, frozen=True, forbid_unknown_fields=True):
    function: FunctionCallBody
    index: Ignored = None

    def __post_init__(self) -> None:
        if self.index is not None:
            _drop(self, "index")


_ECHOED = "annotations", "cache_control", "id", "parsed", "status"
_echoed, _NOTHING_ECHOED = attrgetter(*_ECHOED), (None,) * len(_ECHOED)


class MessageBody(Message, frozen=True, forbid_unknown_fields=True):
    content: str | tuple[TextPartBody | ImagePartBody, ...] | None = None
    tool_calls: tuple[ToolCallBody, ...] | None = None
    # Another name for `reasoning_content`.
    reasoning: str | None = None
    # These would carry meaning that cannot be passed on, so only null is taken.
    refusal: None = None
    audio: None = None
    function_call: None = None
    annotations: Ignored = None
    cache_control: Ignored = None
    id: Ignored = None
    parsed: Ignored = None
    status: Ignored = None

    def __post_init__(self) -> None:
        # An agent's request has hundreds of messages, and nearly all have nothing to drop.
        if self.reasoning is not None:
            force_setattr(self, "reasoning_content", self.reasoning_content or self.reasoning)
            _drop(self, "reasoning")
        if _echoed(self) != _NOTHING_ECHOED:
            _drop(self, *_ECHOED)
        if self.tool_calls == ():
            # Servers refuse an empty list of calls.
            _drop(self, "tool_calls")
        if self.content is None and self.role != "assistant":
            raise ValueError(f"A {self.role} message needs `content`")
        if type(self.content) is tuple and self.role not in ("user", "tool") and self.has_images:
            raise ValueError("Only a user's or a tool's message may have an image in its `content`")


Messages = Annotated[tuple[MessageBody, ...], Meta(min_length=1, max_length=MAX_MESSAGES)]


class SkipIfBody(SkipIf, frozen=True, forbid_unknown_fields=True):
    """If the output of `step` passes the test, the output of `use` stands in for this step's."""

    step: Label
    use: Label

    def __post_init__(self) -> None:
        _check_test(self)


class UntilBody(Until, frozen=True, forbid_unknown_fields=True):
    """A test of the step's own output, as in `skip_if`."""

    def __post_init__(self) -> None:
        _check_test(self)


def _check_test(test: SkipIf | Until) -> None:
    kinds = [test.starts_with, test.contains, test.field]
    if kinds.count(None) != 2 or (test.field is None) != (test.equals is UNSET):
        raise ValueError("Give one of `starts_with`, `contains`, or `field` with `equals`")


class RepeatBody(Repeat, frozen=True, forbid_unknown_fields=True):
    """Runs the steps from `from` to this one until `until` holds, at most `max` times."""

    start: Label = msgspec.field(name="from")
    until: UntilBody
    max: Annotated[int, Meta(ge=1, le=MAX_ROUNDS)]


class ForEachBody(ForEach, frozen=True, forbid_unknown_fields=True):
    """Runs the step for each of `items`, or of an array in the JSON output of `step`."""

    items: Annotated[tuple[Any, ...], Meta(max_length=MAX_ITEMS)] | None = None
    step: Label | None = None

    def __post_init__(self) -> None:
        if (self.items is None) == (self.step is None) or (
            self.step is None and self.field is not None
        ):
            raise ValueError("Give either `items`, or `step` with an optional `field`")


class StepBody(StepRequest, frozen=True, forbid_unknown_fields=True):
    """One step of a job or of a workflow."""

    kind: Label = DEFAULT_KIND
    max_tokens: Tokens | None = None
    min_model: Label | None = None
    max_model: Label | None = None
    models: Annotated[tuple[Label, ...], Meta(min_length=1, max_length=MAX_NAMED_MODELS)] | None = (
        None
    )
    name: Annotated[str, Meta(min_length=1, max_length=MAX_LABEL_CHARS)] | None = None
    skip_if: SkipIfBody | None = None
    tool_call_id: Label | None = None
    needs: Annotated[tuple[Label, ...], Meta(max_length=MAX_STEPS_IN_ALL)] | None = None
    for_each: ForEachBody | None = None
    repeat: RepeatBody | None = None

    def __post_init__(self) -> None:
        if not self.tools and self.tool_choice not in (None, "auto", "none"):
            raise ValueError("`tool_choice` needs `tools`")


class JobBody(JobFields, frozen=True, forbid_unknown_fields=True):
    steps: Annotated[tuple[StepBody, ...], Meta(min_length=1, max_length=MAX_STEPS)] = ()
    workflow: Label | None = None
    tenant: Label | None = None
    deadline_s: Seconds | None = None
    timeout_s: Seconds | None = None
    messages: Messages | None = None
    prompt_cache_key: Label | None = None
    tags: Annotated[tuple[_OwnTag, ...], Meta(max_length=MAX_TAGS)] = ()
    output_from: Label | None = None


class TrialBody(Trial, frozen=True, forbid_unknown_fields=True):
    pass


class ToolResultBody(TextResult, frozen=True, forbid_unknown_fields=True):
    pass


class ToolResultsBody(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Results for any of the calls that a job's committed steps have made."""

    results: Annotated[tuple[ToolResultBody, ...], Meta(min_length=1, max_length=MAX_MESSAGES)]


class AppendBody(Append, frozen=True, forbid_unknown_fields=True):
    """More steps for an open job that has exactly `after` of them."""

    after: Annotated[int, Meta(ge=0, le=1 << 31)]
    steps: Annotated[tuple[StepBody, ...], Meta(max_length=MAX_STEPS_IN_ALL)] = ()
