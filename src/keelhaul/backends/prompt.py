"""What a model server is sent for one attempt."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from keelhaul.backends import arguments
from keelhaul.backends.dialect import Dialect
from keelhaul.backends.joins import Join
from keelhaul.config.schema import Model
from keelhaul.jobs.inputs import Inputs
from keelhaul.jobs.messages import Message, Part, TextPart, ToolCall, result_message
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul.jobs.sampling import STANDARD_OPTIONS
from keelhaul.jobs.tool_choice import ToolChoice, name_of
from keelhaul.routing.interface import Attempt

CONTROL_INPUT = "This is a health check."
# What asks vLLM, SGLang and llama.cpp to go on with the last message.
CONTINUING = {"continue_final_message": True, "add_generation_prompt": False}
_SYSTEM_ROLES = ("system", "developer")
_GAP = "\n\n"
# This is one token in every vocabulary, however often it is repeated.
_FILLER = " the"
_USAGE = {"include_usage": True}
# These ask for the prompt's count with the first text: of vLLM and SGLang, and of llama.cpp.
_EARLY_USAGE = _USAGE | {"continuous_usage_stats": True}
_EARLY_TIMINGS = {"timings_per_token": True}
_NEXT_TURN = "Go on."
_encode = msgspec.json.Encoder().encode


class _Text(msgspec.Struct, frozen=True, gc=False):
    """A message of our own. Every step makes one, and it needs none of a client's validation."""

    role: str
    text: str = msgspec.field(name="content")


Turn = Message | _Text


class Prompt(msgspec.Struct, frozen=True, gc=False):
    """An attempt's step as it stood when it was sent. An audit may outlast its step."""

    job_id: str
    inputs: Inputs
    max_tokens: int
    is_for_judge: bool = False
    cache_salt: str | None = None
    # Set if the request continues a stem, whose tokens count toward `max_tokens`.
    join: Join | None = None

    @classmethod
    def of(cls, attempt: Attempt) -> "Prompt":
        return cls(attempt.task.id, attempt.inputs, attempt.max_tokens)

    def as_control(self) -> "Prompt":
        """One that keeps nothing of the job's which could harm a server."""
        step = StepRequest("Say OK.", max_tokens=self.max_tokens)
        request = JobRequest(CONTROL_INPUT, (step,), tenant=self.request.tenant)
        inputs = Inputs(request, self.inputs.id, step, (), (), {})
        return Prompt(self.job_id, inputs, self.max_tokens)

    @property
    def request(self) -> JobRequest:
        return self.inputs.request

    @property
    def step(self) -> StepRequest:
        return self.inputs.step

    @property
    def earlier(self) -> Sequence[StepResult]:
        return self.inputs.earlier

    @property
    def shows_reasoning(self) -> bool:
        return self.request.shows_reasoning and self.inputs.id == self.request.output_index

    @property
    def has_own_limit(self) -> bool:
        """Whether `max_tokens` is the step's, and not one that the router chose."""
        return self.max_tokens == self.step.max_tokens


def chat_body(prompt: Prompt, model: Model, dialect: Dialect, interval: int | None = None) -> bytes:
    body = _body(prompt, model, step_messages(prompt, dialect), dialect)
    body[dialect.limit_name], body["stream"] = prompt.max_tokens, True
    if prompt.join is not None:
        body["messages"].append(open_turn(prompt.join.given, prompt.join.stem.reasoning, dialect))
        body[dialect.limit_name] -= prompt.join.tokens
        body |= CONTINUING | _EARLY_TIMINGS
    if dialect.takes_stream_options:
        body["stream_options"] = _USAGE if prompt.join is None else _EARLY_USAGE
    if interval is not None:
        body["stream_interval"] = interval
    if (model.quality == "logprobs" or prompt.is_for_judge) and dialect.takes_logprobs:
        # llama.cpp sends 20 alternatives a token if this is left out, and no logprobs if it is 0.
        body.update(logprobs=True, top_logprobs=1)
    return _encode(body)


class Trial(NamedTuple):
    """A short greedy request: a step's prompt, followed by any text of the assistant's."""

    text: str = ""
    reasoning: str = ""
    max_tokens: int = 1
    # Whether the text is an earlier turn of the chat, and not one to continue.
    is_closed: bool = False


def trial_body(prompt: Prompt, model: Model, dialect: Dialect, trial: Trial) -> bytes:
    body = _body(prompt, model, step_messages(prompt, dialect), dialect)
    body |= {dialect.limit_name: trial.max_tokens, "stream": True, "temperature": 0}
    if trial.is_closed:
        body["messages"] += _Text("assistant", trial.text), _Text("user", _NEXT_TURN)
    elif trial.text:
        body["messages"].append(open_turn(trial.text, trial.reasoning, dialect))
        body |= CONTINUING
    if dialect.takes_stream_options:
        body["stream_options"] = _USAGE
    return _encode(body)


def open_turn(text: str, reasoning: str, dialect: Dialect) -> dict[str, str]:
    """The template adds the white space around reasoning, which only some servers pass on."""
    thoughts = dict.fromkeys(dialect.reasoning_names if reasoning else (), reasoning.strip())
    return {"role": "assistant", "content": text, **thoughts}


def counting_body(prompt: Prompt, model: Model, dialect: Dialect, filler_tokens: int) -> bytes:
    """The same prompt with filler in it, for the sake of Ollama's count of its tokens alone.

    The filler ends the oldest text, which is the first that Ollama drops to make room. It spares
    only the role `system`, and makes a message of each part.
    """
    messages, filler = step_messages(prompt, dialect), _FILLER * filler_tokens
    oldest = next((n for n, turn in enumerate(messages) if turn.role != "system"), 0)
    turn = messages[oldest]
    if isinstance(turn, Message) and turn.tool_calls:
        # A template may show either a message's calls or its text.
        messages[oldest:oldest] = [_Text("user", filler)] if filler else []
    elif isinstance(turn, Message) and isinstance(turn.content, tuple) and turn.content:
        first, *rest = turn.content
        if isinstance(first, TextPart):
            messages[oldest] = replace(turn, content=(TextPart(first.text + filler), *rest))
        else:
            messages[oldest] = _extended(turn, before=filler, gap="")
    else:
        messages[oldest] = _extended(turn, after=filler, gap="")
    body = _body(prompt, model, messages, dialect) | {"max_tokens": 1}
    body.pop("response_format", None)
    return _encode(body)


def has_usual_system(messages: list[Turn]) -> bool:
    """Whether a server that takes any system message would take these in their place and form."""
    systems = [turn for turn in messages if turn.role in _SYSTEM_ROLES]
    if systems != messages[:1] or [turn.role for turn in messages[1:2]] != ["user"]:
        return False
    (system,) = systems
    is_plain = isinstance(system, _Text) or (isinstance(system.content, str) and not system.name)
    return is_plain and bool(system.text)


def step_messages(prompt: Prompt, dialect: Dialect) -> list[Turn]:
    """The job's own text comes first and unchanged, so that prefix caches serve every step."""
    request, step = prompt.request, prompt.step
    if step.prompt is None:
        messages = _default_messages(prompt)
    else:
        text = request.template(step.prompt).expand(prompt.inputs.texts())
        shown = [part for each in prompt.inputs.images.items() for part in _labelled(*each)]
        content = (*shown, TextPart(text)) if shown else text
        messages = _with_last_user_content(list(request.messages or ()), content)
    if request.sends_images(step):
        messages = _without_images_in_results(messages)
    if not dialect.takes_developer:
        messages = _without_developer(messages)
    if step.system and messages[0].role in _SYSTEM_ROLES:
        # Some chat templates leave out a `developer` message, and some read only the first message.
        messages[0] = replace(messages[0], role="system")
        messages[0] = _extended(messages[0], before=step.system)
    elif step.system:
        messages.insert(0, _Text("system", step.system))
    return messages if dialect.takes_system else _without_system(messages)


def _default_messages(prompt: Prompt) -> list[Turn]:
    request, earlier = prompt.request, prompt.earlier
    messages: list[Turn] = list(request.messages or ())
    texts = [request.input]
    # For each step that called tools, and each call: its result. Parallel steps may each give one.
    answers: dict[int, dict[str, list[str]]] = {}
    for caller, call_id, place in prompt.inputs.answers:
        answers.setdefault(caller, {}).setdefault(call_id, []).append(earlier[place].output)
    placed = {answer.result for answer in prompt.inputs.answers}
    for index, result in enumerate(earlier):
        if index in answers:
            _add_user_text(messages, texts)
            # Servers refuse a call with no result, and want the results directly after the calls.
            calls = tuple(call for call in result.tool_calls or () if call.id in answers[index])
            text, thoughts = result.output or None, result.reasoning
            messages.append(
                Message(
                    "assistant",
                    text,
                    tool_calls=tuple(map(_readable, calls)),
                    reasoning_content=thoughts,
                )
            )
            for call in calls:
                answer = _GAP.join(answers[index][call.id])
                images = prompt.inputs.images.get(call.id, ())
                messages.append(result_message(call.id, answer, images))
            texts = []
        elif result.finish_reason != SKIPPED and index not in placed:
            texts.append(result.output)
    _add_user_text(messages, [*texts, prompt.step.instruction, prompt.inputs.item or ""])
    return messages


def _readable(call: ToolCall) -> ToolCall:
    """Servers parse a history's calls. One that was cut, or that 0.5.0 stored, may not parse."""
    if arguments.parse(text := call.function.arguments) is not None:
        return call
    quoted = _encode({"unfinished_arguments": text}).decode()
    return replace(call, function=replace(call.function, arguments=quoted))


def _add_user_text(messages: list[Turn], texts: list[str]) -> None:
    text = _GAP.join(filter(None, texts))
    # Many chat templates refuse two user turns in a row.
    if text and messages and messages[-1].role == "user":
        messages[-1] = _extended(messages[-1], after=text)
    elif text or not messages:
        messages.append(_Text("user", text))


def _with_last_user_content(messages: list[Turn], content: str | tuple[Part, ...]) -> list[Turn]:
    for index, message in reversed(list(enumerate(messages))):
        if isinstance(message, Message) and message.role == "user":
            messages[index] = replace(message, content=content)
            return messages
    turn = _Text("user", content) if isinstance(content, str) else Message("user", content)
    return [*messages, turn]


def _labelled(call_id: str | None, images: Sequence[Part]) -> list[Part]:
    """Without the label, an image would speak as the user."""
    return [TextPart(f"From the result of the tool call {call_id}:"), *images]


def _without_images_in_results(messages: list[Turn]) -> list[Turn]:
    """Servers take only text as a result, so its images begin a user's turn after the results."""
    turns: list[Turn] = []
    moved: list[Part] = []
    for turn in messages:
        if isinstance(turn, Message) and turn.role == "tool" and turn.has_images:
            moved += _labelled(turn.tool_call_id, turn.images)
            turn = replace(turn, content=turn.text or "The result is an image, which follows.")
        elif moved and turn.role != "tool":
            if turn.role == "user":
                name = turn.name if isinstance(turn, Message) else None
                turn = Message("user", (*moved, *_parts(turn)), name)
            else:
                turns.append(Message("user", tuple(moved)))
            moved = []
        turns.append(turn)
    return [*turns, Message("user", tuple(moved))] if moved else turns


def _parts(turn: Turn) -> tuple[Part, ...]:
    if isinstance(turn, Message) and isinstance(turn.content, tuple):
        return turn.content
    return (TextPart(turn.text),) if turn.text else ()


def _without_developer(messages: list[Turn]) -> list[Turn]:
    """`system` is the older name of the same role. Many templates take only one such message."""
    # Each message, with the texts that join it. Joining them one at a time would be quadratic.
    runs: list[tuple[Turn, list[str]]] = []
    for turn in messages:
        if turn.role != "developer":
            runs.append((turn, []))
        elif runs and runs[-1][0].role == "system":
            runs[-1][1].append(turn.text)
        else:
            runs.append((replace(turn, role="system"), []))
    return [
        _extended(turn, after=_GAP.join(filter(None, texts))) if texts else turn
        for turn, texts in runs
    ]


def _without_system(messages: list[Turn]) -> list[Turn]:
    system = _GAP.join(message.text for message in messages if message.role in _SYSTEM_ROLES)
    turns = [message for message in messages if message.role not in _SYSTEM_ROLES]
    first = next((n for n, turn in enumerate(turns) if turn.role == "user"), None)
    if first is None:
        return [_Text("user", system), *turns] if system else turns
    turns[first] = _extended(turns[first], before=system)
    return turns


def _extended(message: Turn, before: str = "", after: str = "", gap: str = _GAP) -> Turn:
    if isinstance(message, _Text):
        return _Text(message.role, gap.join(filter(None, [before, message.text, after])))
    content = message.content
    if not isinstance(content, tuple):
        return replace(message, content=gap.join(filter(None, [before, content, after])))
    head = (TextPart(before + gap),) if before else ()
    tail = (TextPart(gap + after),) if after else ()
    return replace(message, content=head + content + tail)


def _as_sent(turn: Turn, dialect: Dialect) -> object:
    if not isinstance(turn, Message):
        return turn
    thoughts = turn.reasoning_content
    if turn.tool_calls and dialect.needs_reasoning:
        # Another model made these calls, or the caller dropped the reasoning. Some refuse "".
        thoughts = thoughts or " "
    if thoughts is not None:
        turn = replace(turn, reasoning_content=None)
    elif turn.content is not None or turn.tool_calls:
        return turn
    # A `Message` leaves out a null `content`, but servers want either that or calls.
    fields = msgspec.to_builtins(turn) | ({} if turn.tool_calls else {"content": turn.content})
    return fields | dict.fromkeys(dialect.reasoning_names if thoughts else (), thoughts)


def _tool_choice(tools: Sequence[dict[str, Any]], choice: str | dict[str, Any]) -> dict[str, Any]:
    """vLLM and SGLang refuse a list of allowed tools, and llama.cpp ignores it."""
    if not isinstance(choice, dict) or choice.get("type") != "allowed_tools":
        return {"tool_choice": choice}
    mode, names = ToolChoice.of(choice)
    if allowed := [tool for tool in tools if name_of(tool) in (names or ())]:
        return {"tools": allowed, "tool_choice": mode}
    return {"tool_choice": "none"}


def _body(prompt: Prompt, model: Model, messages: list[Turn], dialect: Dialect) -> dict[str, Any]:
    step = prompt.step
    body: dict[str, Any] = {
        "model": model.model or model.name,
        "messages": [_as_sent(turn, dialect) for turn in messages],
    }
    # A job may be older than the settings, so the API's check of its options is not enough.
    for name, value in step.sampling.items() if step.sampling else ():
        if name in STANDARD_OPTIONS or name in model.extra_sampling:
            body[name] = value
    if prompt.cache_salt is not None:
        body["cache_salt"] = prompt.cache_salt
    if step.response_format is not None:
        body["response_format"] = step.response_format
    # Servers refuse an empty list of tools, and a choice without any.
    if step.tools:
        body["tools"] = step.tools
        if step.tool_choice is not None:
            body.update(_tool_choice(step.tools, step.tool_choice))
        if step.parallel_tool_calls is not None:
            body["parallel_tool_calls"] = step.parallel_tool_calls
    return body
