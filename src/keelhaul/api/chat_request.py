"""OpenAI's chat request, and the job that it becomes. Each field is applied or refused."""

from collections.abc import Collection, Sequence
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from keelhaul.api import limits
from keelhaul.api.parsing import explain
from keelhaul.api.workflows import job_fields
from keelhaul.config.schema import Workflow
from keelhaul.jobs.bodies import Ignored, Messages
from keelhaul.jobs.messages import MeasuredMessages
from keelhaul.jobs.problem import Problem, invalid
from keelhaul.jobs.repeated_requests import digest_overrides
from keelhaul.jobs.request import (
    MAX_LABEL_CHARS,
    JobRequest,
    Label,
    Preference,
    Seconds,
    StepRequest,
    Tokens,
    output_index,
)
from keelhaul.jobs.sampling import STANDARD_OPTIONS
from keelhaul.jobs.steps import follows_every_wait, runs_once, stand_ins
from keelhaul.jobs.tool_choice import ToolChoice, name_of

_TYPED_OPTIONS = ("temperature", "top_p", "stop", "seed", "presence_penalty", "frequency_penalty")
_TOOL_OPTIONS = ("tool_choice", "parallel_tool_calls")
_JOB_FIELDS = ("deadline_s", "timeout_s", "prefer")
_Nothing = Annotated[list[Any], Meta(max_length=0)]


class StreamOptions(msgspec.Struct, forbid_unknown_fields=True):
    include_usage: bool | None = None
    include_obfuscation: bool | None = None


class ChatRequest(msgspec.Struct, forbid_unknown_fields=True):
    """`model` is `auto`, a workflow or a model. Format, tools and sampling go to each step
    whose output may be the answer.
    """

    model: str
    messages: Messages
    stream: bool | None = None
    stream_options: StreamOptions | None = None
    # Whether a stream carries the last step's tokens as they come. Default: as the workflow says.
    live: bool | None = None
    # Whether the reply has the model's reasoning, even if that led to no tool call.
    include_reasoning: bool | None = None
    max_tokens: Tokens | None = None
    max_completion_tokens: Tokens | None = None
    response_format: dict[str, Any] | None = None
    tools: tuple[dict[str, Any], ...] = ()
    tool_choice: Literal["auto", "none", "required"] | dict[str, Any] | None = None
    parallel_tool_calls: bool | None = None
    # Any other option of a step's `sampling` may stand beside these.
    temperature: float | None = None
    top_p: float | None = None
    stop: str | list[str] | None = None
    seed: int | None = None
    presence_penalty: float | None = None
    frequency_penalty: float | None = None

    metadata: dict[str, Any] | None = None
    tenant: Label | None = None
    deadline_s: Seconds | None = None
    timeout_s: Seconds | None = None
    prefer: Preference | None = None
    prompt_cache_key: str | None = None
    # As at OpenAI, it stands in for a missing `prompt_cache_key`.
    user: str | None = None
    store: bool | None = None

    # These are accepted only with values that ask for the default behaviour.
    n: Literal[1] | None = None
    functions: _Nothing | None = None
    function_call: Literal["auto", "none"] | None = None
    modalities: list[Literal["text"]] | None = None
    service_tier: Literal["auto", "default"] | None = None
    logprobs: bool | None = None
    top_logprobs: Literal[0] | None = None
    # These are accepted and ignored, since no value of them can change the answer.
    safety_identifier: str | None = None
    prompt_cache_retention: str | None = None
    prompt_cache_options: Ignored = None
    cache_control: Ignored = None
    cache_prompt: Ignored = None
    prediction: Ignored = None

    @property
    def has_format(self) -> bool:
        return bool((self.response_format or {}).get("type", "text") != "text")

    @property
    def demands_a_call(self) -> bool:
        return ToolChoice.of(self.tool_choice).mode == "required"


def decode_chat(
    given: dict[str, Any], extra_sampling: Collection[str]
) -> tuple[ChatRequest, dict[str, Any]]:
    """The request, and the sampling options that it has no fields for."""
    options = STANDARD_OPTIONS.union(extra_sampling).difference(ChatRequest.__struct_fields__)
    sampling = {name: given[name] for name in sorted(options & given.keys())}
    fields = {name: value for name, value in given.items() if name not in sampling}
    try:
        chat = msgspec.convert(fields, ChatRequest)
    except msgspec.ValidationError as error:
        raise invalid(explain(error, ChatRequest)) from None
    if chat.logprobs:
        raise invalid("`logprobs` cannot be given, since only an answer's text is kept.")
    if not all(isinstance(tool.get("function"), dict) for tool in chat.tools):
        raise invalid("`tools` may hold only functions, each with its `function`.")
    return chat, sampling


def to_job(
    chat: ChatRequest, more_sampling: dict[str, Any], workflow: Workflow, tenant: str
) -> JobRequest:
    sampling = _given(chat, _TYPED_OPTIONS) | more_sampling
    step_fields = _step_fields(chat, workflow)
    steps, last = list[StepRequest](workflow.steps), workflow.output_step
    place = output_index(steps, workflow.output_from)
    if others := list(stand_ins(workflow.steps, place)):
        _check_copies([step_fields, sampling], 1 + len(others))
    for index in others:
        steps[index] = _as_stand_in(steps[index], last, chat, step_fields, sampling)
    _check_array(last, chat)
    _check_empty(steps, place, chat)
    steps[place] = _with_options(last, step_fields, sampling)
    fields = job_fields(workflow) | _given(chat, _JOB_FIELDS)
    fields["steps"] = tuple(steps)
    is_live = bool(chat.stream) and (workflow.live if chat.live is None else chat.live)
    return JobRequest(
        **fields,
        messages=MeasuredMessages(chat.messages),
        tenant=tenant,
        live=is_live and runs_once(steps, place) and follows_every_wait(steps, place),
        shows_reasoning=bool(chat.include_reasoning),
        metadata=chat.metadata or {},
        is_unstored=chat.store is False,
        prompt_cache_key=(chat.prompt_cache_key or chat.user or "")[:MAX_LABEL_CHARS] or None,
    )


def to_earlier_job(
    chat: ChatRequest, more_sampling: dict[str, Any], workflow: Workflow, tenant: str
) -> JobRequest:
    """With the digests by which releases up to 0.5.0 knew a repeat."""
    typed, step_fields = _given(chat, _TYPED_OPTIONS), _step_fields(chat, workflow)
    overrides = step_fields | _given(chat, _JOB_FIELDS) | {"sampling": typed | more_sampling}
    return replace(
        to_job(chat, more_sampling, workflow, tenant),
        overrides_digest=digest_overrides(overrides),
        format_1_digest=digest_overrides(step_fields | ({"sampling": typed} if typed else {})),
    )


def _step_fields(chat: ChatRequest, workflow: Workflow) -> dict[str, Any]:
    options: dict[str, Any] = {
        "max_tokens": chat.max_completion_tokens or chat.max_tokens,
        "response_format": chat.response_format,
    }
    fields = {name: value for name, value in options.items() if value}
    if chat.tools:
        mode, names = ToolChoice.of(chat.tool_choice)
        if mode == "required" and names and names.isdisjoint(map(name_of, chat.tools)):
            raise invalid(f"`tool_choice` names {min(names)[:80]!r}, which is not in `tools`.")
        fields |= _given(chat, ("tools", *_TOOL_OPTIONS))
    elif workflow.output_step.tools:
        fields |= _given(chat, _TOOL_OPTIONS)
    elif chat.demands_a_call:
        raise invalid("`tool_choice` needs `tools`.")
    return fields


def _as_stand_in(
    step: StepRequest,
    last: StepRequest,
    chat: ChatRequest,
    step_fields: dict[str, Any],
    sampling: dict[str, Any],
) -> StepRequest:
    """The step's output may be the chat's answer, so it must be what the caller asked for."""
    _check_array(step, chat)
    has_format = chat.has_format
    if step.output is not None:
        if has_format or chat.demands_a_call:
            field = "response_format" if has_format else "tool_choice"
            cause = f"the answer may be the fixed text of the step {step.name!r}"
            raise invalid(f"`{field}` cannot be given for this workflow, since {cause}.")
        return step
    fields = step_fields | _given(chat, _TOOL_OPTIONS)
    # A draft may need more room than its revision, and a cut one would spoil the whole job.
    fields.pop("max_tokens", None)
    if not has_format:
        # Any text will do, and a `skip_if` may rely on the step's own format.
        fields.pop("response_format", None)
    if not chat.tools and chat.demands_a_call:
        fields["tools"] = last.tools
    elif not (chat.tools or step.tools):
        fields = {name: value for name, value in fields.items() if name not in _TOOL_OPTIONS}
    return _with_options(step, fields, sampling)


def _check_copies(options: object, steps: int) -> None:
    if steps * len(msgspec.json.encode(options)) > limits.COPIED_OPTIONS_BYTES:
        detail = (
            f"The tools, format and sampling go to {steps} of the workflow's steps, and would "
            f"pass the size limit of {limits.COPIED_OPTIONS_BYTES >> 20} MiB in all."
        )
        raise Problem(413, "too_large", detail)


def _check_array(step: StepRequest, chat: ChatRequest) -> None:
    """The step's output may be the chat's answer."""
    if step.for_each is None:
        return
    if step.tools and (chat.tool_choice or step.tool_choice) != "none":
        raise invalid(
            "This `model` is a workflow whose answer may be the array of a step with `for_each` "
            "and `tools`, and a chat could not return its calls. Add a step after that one."
        )
    if chat.has_format or chat.tools or chat.demands_a_call:
        field = "response_format" if chat.has_format else "tools" if chat.tools else "tool_choice"
        cause = "the answer may be the array of a step with `for_each`"
        raise invalid(f"`{field}` cannot be given for this workflow, since {cause}.")


def _check_empty(steps: Sequence[StepRequest], place: int, chat: ChatRequest) -> None:
    """In a loop, a skipped step may use one that has yet to run."""
    for index in (
        (place, *stand_ins(steps, place)) if chat.has_format or chat.demands_a_call else ()
    ):
        test = steps[index].skip_if
        if test is not None and test.use not in [step.name for step in steps[:index]]:
            field = "response_format" if chat.has_format else "tool_choice"
            cause = f"the answer may be the empty first text of the step {test.use!r}"
            raise invalid(f"`{field}` cannot be given for this workflow, since {cause}.")


def _with_options(
    step: StepRequest, fields: dict[str, Any], sampling: dict[str, Any]
) -> StepRequest:
    return replace(step, **fields, sampling=(step.sampling or {}) | sampling or None)


def _given(chat: ChatRequest, names: Sequence[str]) -> dict[str, Any]:
    return {name: value for name in names if (value := getattr(chat, name)) is not None}
