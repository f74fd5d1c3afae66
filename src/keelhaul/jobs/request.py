"""A job as it is stored and run. `bodies` has the rules for a new one."""

from collections.abc import Sequence
from functools import cached_property
from typing import Annotated, Any, Literal, Protocol

import msgspec
from msgspec import UNSET, Meta
from msgspec.structs import replace

from keelhaul.jobs.messages import MeasuredMessages, Message, indentation_chars, last_user_message
from keelhaul.jobs.sampling import extra_options
from keelhaul.jobs.sessions import BeforeHeaders, SessionCall, session_tag
from keelhaul.jobs.stored_response import StoredResponse
from keelhaul.jobs.template import INPUT, Template
from keelhaul.jobs.trials import Trial

MAX_STEPS = 32
# With those that are appended to an open job.
MAX_STEPS_IN_ALL = 256
# Of one step, of one loop, and of both kinds in one job.
MAX_ITEMS, MAX_ROUNDS, MAX_PARTS = 256, 16, 4096
MAX_MESSAGES = 10_000
MAX_LABEL_CHARS = 256
MAX_NAMED_MODELS = 256
MAX_TAGS = 4
MAX_TAG_CHARS = 128
MAX_TIMEOUT_S = 30 * 86_400
DEFAULT_DEADLINE_S = 60.0
DEFAULT_TIMEOUT_S = 900.0
# A job whose time-out counts from its last progress still ends this long after its acceptance.
LONGEST_DEFAULT_S = 6 * 3600.0
BACKGROUND_TIMEOUT_S = 86_400.0
DEFAULT_TENANT = "default"
DEFAULT_KIND = "step"
# For a small job by which Keelhaul itself sees accepted work to its end. No client can give it.
BOOKKEEPING_TAG = "\0bookkeeping"

Label = Annotated[str, Meta(max_length=MAX_LABEL_CHARS)]
Tag = Annotated[str, Meta(min_length=1, max_length=MAX_TAG_CHARS)]
Seconds = Annotated[float, Meta(gt=0, le=MAX_TIMEOUT_S)]
Tokens = Annotated[int, Meta(ge=1, le=10_000_000)]
Preference = Literal["balanced", "speed", "quality"]
Priority = Literal["normal", "background"]
# Each model's name and permanent id, weakest first. 0.5.0 stored the id that it is asked for by.
# The id of one that had no place in the order is negated.
ModelList = tuple[tuple[str, int | str], ...]


class SkipIf(msgspec.Struct, frozen=True, omit_defaults=True):
    step: str
    use: str
    starts_with: str | None = None
    contains: str | None = None
    # A top-level member of a JSON object.
    field: str | None = None
    equals: Any = UNSET


class Until(msgspec.Struct, frozen=True, omit_defaults=True):
    starts_with: str | None = None
    contains: str | None = None
    field: str | None = None
    equals: Any = UNSET


class Repeat(msgspec.Struct, frozen=True, omit_defaults=True):
    start: str = msgspec.field(name="from")
    until: Until
    max: int


class ForEach(msgspec.Struct, frozen=True, omit_defaults=True):
    items: tuple[Any, ...] | None = None
    step: str | None = None
    field: str | None = None


class StepRequest(msgspec.Struct, frozen=True, omit_defaults=True, dict=True):
    instruction: str = ""
    kind: str = DEFAULT_KIND
    max_tokens: int | None = None
    min_model: str | None = None
    # Passed to the model server as they are: temperature, top_p, stop, seed and the like.
    sampling: dict[str, Any] | None = None
    response_format: dict[str, Any] | None = None
    max_model: str | None = None
    # The start of the system message.
    system: str = ""
    # These three are OpenAI's, and go to the server as they are.
    tools: tuple[dict[str, Any], ...] | None = None
    tool_choice: Literal["auto", "none", "required"] | dict[str, Any] | None = None
    parallel_tool_calls: bool | None = None
    name: str | None = None
    # A template that takes the place of the input, the earlier outputs and the instruction.
    prompt: str | None = None
    skip_if: SkipIf | None = None
    # The client's own text, and the tool call that it answers, if any.
    output: str | None = None
    tool_call_id: str | None = None
    # Names of earlier steps. By default it needs the one before.
    needs: tuple[str, ...] | None = None
    for_each: ForEach | None = None
    repeat: Repeat | None = None
    # The only models that may see its text.
    models: tuple[str, ...] | None = None

    @property
    def may_be_local(self) -> bool:
        """Whether the step may be done without a model server."""
        return self.skip_if is not None or self.output is not None or self.for_each is not None

    @property
    def shapes_a_graph(self) -> bool:
        """Whether it may run other than once, after the step before it."""
        return self.needs is not None or self.for_each is not None or self.repeat is not None

    @property
    def needs_tools(self) -> bool:
        """Whether its model must see its tools."""
        return bool(self.tools) and self.tool_choice != "none"

    @cached_property
    def tools_chars(self) -> int:
        """Their size in a prompt, for a step that has any."""
        return len(msgspec.json.encode(self.tools))

    @property
    def is_bounded(self) -> bool:
        return self.min_model is not None or self.max_model is not None

    @property
    def names_models(self) -> bool:
        return self.min_model is not None or self.max_model is not None or self.models is not None

    @property
    def is_restricted(self) -> bool:
        """Whether the step may rule some models out."""
        return self.names_models or bool(self.sampling and extra_options(self.sampling))


class StepShownImages(StepRequest, frozen=True):
    """What `JobProgress` makes of a step once a tool's result that it sees has an image.

    It has no field of its own, so it is stored and shown as the step that the client sent.
    """


def may_use_tokens(steps: Sequence[StepRequest]) -> bool:
    """A tool's result counts, since it is sent only for a model to read."""
    return any(step.output is None or step.tool_call_id is not None for step in steps)


class _Named(Protocol):
    @property
    def name(self) -> str | None: ...


def output_index(steps: Sequence[_Named], output_from: str | None) -> int:
    if output_from is None:
        return len(steps) - 1
    return [step.name for step in steps].index(output_from)


class JobFields(msgspec.Struct, frozen=True, omit_defaults=True, dict=True):
    """The fields that a client may send."""

    # Empty when the job has `messages`. `input_text` serves for both kinds of job.
    input: str = ""
    steps: tuple[StepRequest, ...] = ()
    workflow: str | None = None
    tenant: str | None = None
    deadline_s: float | None = None
    timeout_s: float | None = None
    metadata: dict[str, Any] | None = {}
    messages: tuple[Message, ...] | None = None
    prefer: Preference = "balanced"
    # Jobs of one tenant that share it probably share the start of their prompts.
    prompt_cache_key: str | None = None
    # After its last step the job waits for more.
    open: bool = False
    # For finding, cancelling or erasing jobs together.
    tags: tuple[str, ...] = ()
    # A background job runs on the capacity that normal ones leave.
    priority: Priority = "normal"
    # The name of the step whose text is the job's output. By default that is the last.
    output_from: str | None = None

    @property
    def output_index(self) -> int:
        return output_index(self.steps, self.output_from)

    @property
    def is_background(self) -> bool:
        return self.priority == "background"

    @property
    def is_read_with_input(self) -> bool:
        """Whether showing the job, or checking an append to it, may take its input."""
        tests = [step.skip_if for step in self.steps if step.skip_if is not None]
        return self.open or any(INPUT in (test.step, test.use) for test in tests)

    @property
    def time_limits_s(self) -> tuple[float, float]:
        """The time-out and the deadline, with their defaults."""
        if self.priority == "background":
            timeout_s = self.timeout_s or BACKGROUND_TIMEOUT_S
            return timeout_s, self.deadline_s or timeout_s
        return self.timeout_s or DEFAULT_TIMEOUT_S, self.deadline_s or DEFAULT_DEADLINE_S

    @property
    def longest_s(self) -> float:
        """How far past its acceptance its time-out can move. Only the default one moves at all."""
        is_fixed = self.timeout_s is not None or self.open or self.priority == "background"
        return self.time_limits_s[0] if is_fixed else LONGEST_DEFAULT_S

    @property
    def input_text(self) -> str:
        """The input, or the last user message's text."""
        return self.input if self.messages is None else last_user_message(self.messages).text

    @property
    def input_chars(self) -> int:
        """The size of the input, or of all the messages."""
        return len(self.input) if self.messages is None else self._measured.chars

    def template(self, prompt: str) -> Template:
        """The `prompt` of one of its steps, which is scanned only once."""
        if prompt not in self._templates:
            self._templates[prompt] = Template(prompt)
        return self._templates[prompt]

    @cached_property
    def _templates(self) -> dict[str, Template]:
        return {}

    def sends_images(self, step: StepRequest) -> bool:
        """Whether the prompt of a step, which may be one to append, holds any."""
        if type(step) is StepShownImages:
            return True
        if self.messages is None or step.output is not None:
            return False
        in_any, in_kept = self._has_images
        return in_any if step.prompt is None else in_kept

    def doubtful_chars(self, step: StepRequest) -> int:
        """The part of a step's prompt that a model may count as far fewer tokens than estimated."""
        in_all, in_kept, in_input = self._doubtful_chars
        if step.prompt is None:
            return in_all
        return in_kept + in_input * self.template(step.prompt).quotes[INPUT]

    @cached_property
    def _doubtful_chars(self) -> tuple[int, int, int]:
        """In all messages, in those that a step's `prompt` does not replace, and in the input."""
        in_input = indentation_chars(self.input_text)
        if self.messages is None:
            return in_input, 0, in_input
        in_all = sum([message.doubtful_chars for message in self.messages])
        return in_all, in_all - last_user_message(self.messages).doubtful_chars, in_input

    @property
    def earlier_call_ids(self) -> frozenset[str]:
        """Those of the tool calls in its messages."""
        return self._measured.call_ids

    @cached_property
    def _has_images(self) -> tuple[bool, bool]:
        """In any message, and in one that a step's `prompt` does not replace."""
        messages = self.messages or ()
        holders = sum([each.has_images for each in messages if type(each.content) is tuple])
        return holders > 0, holders > last_user_message(messages).has_images

    @cached_property
    def _measured(self) -> MeasuredMessages:
        return MeasuredMessages.of(self.messages)


class Append(msgspec.Struct, frozen=True):
    after: int
    steps: tuple[StepRequest, ...] = ()
    close: bool = False


class AllowedAppend(Append, frozen=True):
    """Past the API."""

    # The models that it was accepted with, if one of its steps names any.
    models: ModelList = ()
    # The places, among its own steps, of those that may use no model which takes images.
    text_only: tuple[int, ...] = ()
    settings_version: int = 0


class JobRequest(JobFields, frozen=True):
    """Past the API, `steps`, `tenant` and `metadata` are set, and some model suited each step."""

    # Of the client's own body, if that may be repeated and the job was made from it by settings or
    # by another protocol. A repeat is then known as one after either has changed.
    body_digest: bytes | None = None
    # Releases up to 0.5.0 stored these in its place, so they serve only to find their jobs.
    # The first is of what the client said about steps and times. The second is what disk format 1
    # has there for a chat.
    overrides_digest: bytes | None = None
    format_1_digest: bytes | None = None
    # For a chat that may wait for tools: of all that a later request must have in common with it.
    options_digest: bytes | None = None
    # The caller's W3C trace context, which model servers get as a header.
    traceparent: str | None = None
    # Whether a client is sent the output's text as it comes, which cannot be taken back.
    live: bool = False
    # Whether its client asked for the reasoning that leads to the output.
    shows_reasoning: bool = False
    # Whether it is cancelled once no request waits for it. See `leader/attendance.py`.
    attended: bool = False
    trial: Trial | None = None
    # Whether it was drawn for the scores that compare a trial with the other jobs.
    is_sampled: bool = False
    # For the submit and each append that names a model: the index of its first step, and the models
    # that it was accepted with. A name may mean another model by the time that the step runs.
    model_lists: tuple[tuple[int, ModelList], ...] = ()
    # Whether it was sent with `store: false`. It is then deleted soon after its end.
    is_unstored: bool = False
    # Set if the Responses API made it, unless it `is_unstored`.
    response: StoredResponse | None = None
    session: SessionCall | None = None
    before_headers: BeforeHeaders | None = None
    # Its steps need at least the settings that it, or an append, was accepted under. Every job
    # stores this, so its stored name is short.
    settings_version: int = msgspec.field(default=0, name="v")

    @property
    def continues_a_session(self) -> bool:
        return self.session is not None and self.session.has_begun

    @property
    def listed_tags(self) -> tuple[str, ...]:
        """What lists find it by."""
        if (session := self.session) is None:
            return self.tags
        return *self.tags, *[session_tag(session.id, tag) for tag in (None, *self.tags)]

    def without_headers(self) -> "JobRequest":
        """As its body alone would have made it."""
        if (before := self.before_headers) is None:
            return self
        steps = list(self.steps)
        for index, kind in before.kinds.items():
            # Only the default's very object is left out of JSON.
            steps[index] = replace(steps[index], kind=DEFAULT_KIND if kind is None else kind)
        return replace(
            self,
            workflow=before.workflow,
            deadline_s=before.deadline_s,
            tags=self.tags[: before.own_tags],
            steps=tuple(steps),
            session=None,
            before_headers=None,
        )
