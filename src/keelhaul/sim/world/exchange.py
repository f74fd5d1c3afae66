"""The world as text: a server answers a prompt, and a client grades what was committed."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from zlib import crc32

from keelhaul.jobs.request import JobRequest
from keelhaul.sim.world import markers
from keelhaul.sim.world.asks import LONGEST_OUTPUT_TOKENS, Ask
from keelhaul.sim.world.skipping import PASS, verdict
from keelhaul.sim.world.spec import CHARS_PER_TOKEN, DEFAULT_MAX_TOKENS, World
from keelhaul.sim.world.text import write_filler
from keelhaul.sim.world.traffic import job_truth
from keelhaul.sim.world.truth import JobTruth, Pairing

_SEPARATOR = "\n\n"
# Few enough that a server can find which of them a short stem came from.
CONTINUED_NONCES = 64


@dataclass(slots=True)
class Answer:
    text: str
    tokens: int
    finish_reason: str
    score: float | None
    # The part of `tokens` that comes before the text.
    reasoning_tokens: int = 0
    calls_tool: bool = False


@dataclass(slots=True)
class Grade:
    right: bool
    # How the chain of outputs is broken, which is the scheduler's fault and not a model's.
    violation: str | None = None


def count_tokens(text: str) -> int:
    return -(-len(text) // CHARS_PER_TOKEN)


def answer(
    world: World,
    model_name: str,
    prompt: str,
    *,
    nonce: int,
    max_tokens: int = DEFAULT_MAX_TOKENS,
    skill_drop: float = 0.0,
) -> Answer:
    """One attempt. `nonce` is 32 random bits for each request. Any prompt gets an answer."""
    job, model = _truth_in(prompt), world.model_index[model_name]
    previous = markers.OUTPUT.last_in(prompt)
    step, lives = ((previous[0] + 1) % 256, previous[2]) if previous else (0, world.lives)
    instruction = prompt.rpartition(_SEPARATOR)[2]
    if ask := Ask.find(prompt, step):
        outcome = ask.attempt(world, job, model, lives, nonce, max_tokens)
    else:
        pairing = Pairing(world, job, step, world.kind_of(instruction), model, skill_drop)
        outcome = pairing.attempt(lives, nonce, max_tokens)
    text_tokens = outcome.tokens - outcome.reasoning_tokens
    fields = step, model, outcome.lives, text_tokens, crc32(prompt.encode()), nonce
    return Answer(
        _output(world, job, instruction, fields) if text_tokens else "",
        outcome.tokens,
        outcome.finish_reason,
        outcome.score,
        outcome.reasoning_tokens,
        calls_tool=ask is not None and ask.calls_tool,
    )


def rest_of_answer(
    world: World, model_name: str, prompt: str, stem: str, *, max_tokens: int
) -> Answer:
    """What follows `stem` in the answer that began with it, so that the joined text is whole.

    That answer's nonce must be under `CONTINUED_NONCES`. Any other stem gets a new answer.
    """
    limits = [count_tokens(stem) + max_tokens]
    nonces: Iterable[int] = range(CONTINUED_NONCES)
    if fields := markers.OUTPUT.last_in(stem):
        limits, nonces = [*limits, fields[3], LONGEST_OUTPUT_TOKENS + 1], [fields[5]]
    answers = (
        answer(world, model_name, prompt, nonce=nonce, max_tokens=limit)
        for nonce in nonces
        for limit in limits
    )
    if (whole := next((each for each in answers if each.text.startswith(stem)), None)) is None:
        return answer(world, model_name, prompt, nonce=0, max_tokens=max_tokens)
    rest = whole.text[len(stem) :]
    if count_tokens(rest) > max_tokens:
        return Answer(rest[: max_tokens * CHARS_PER_TOKEN], max_tokens, "length", None)
    return replace(whole, text=rest, tokens=max(count_tokens(rest), 1), reasoning_tokens=0)


def grade(
    world: World, request: JobRequest, outputs: Sequence[str], models: Sequence[str | None]
) -> Grade:
    """Check a job's committed outputs and the models named for them. Unfinished is not right.

    A step that was skipped has no model.
    """
    seen, last = checksum_after([request.input]), ""
    if len(outputs) > len(request.steps):
        return Grade(False, f"{len(outputs)} outputs for {len(request.steps)} steps")
    for step, (output, model_name) in enumerate(zip(outputs, models, strict=True)):
        instruction, stand_in = request.steps[step].instruction, _stand_in(request, outputs, step)
        if stand_in != (output if model_name is None else None):
            return Grade(False, f"step {step} did not follow its `skip_if`")
        if model_name is None:
            continue
        if flaw := flaw_in(world, request, output, model_name, seen, instruction):
            return Grade(False, f"step {step} {flaw}")
        seen, last = checksum_after([output], seen), output
    fields = markers.OUTPUT.last_in(last)
    return Grade(fields is not None and fields[2] > 0 and len(outputs) == len(request.steps))


def checksum_after(paragraphs: Iterable[str], checksum: int = 0) -> int:
    """That of a prompt's start, once these have been added to it."""
    for paragraph in paragraphs:
        checksum = crc32((paragraph + _SEPARATOR).encode(), checksum)
    return checksum


def flaw_in(
    world: World, request: JobRequest, output: str, model_name: str | None, seen: int, ending: str
) -> str | None:
    """The prompt that was due has a start with the checksum `seen`, and then this ending."""
    fields, instruction = markers.OUTPUT.last_in(output), ending.rpartition(_SEPARATOR)[2]
    if fields is None or output != _output(world, _truth_in(request.input), instruction, fields):
        return "is not one request's whole, unchanged text"
    _, model, _, _, prompt_checksum, _ = fields
    if prompt_checksum != crc32(ending.encode(), seen):
        return "did not see exactly the outputs committed before it"
    if world.models[model].name != model_name:
        return f"came from {world.models[model].name}, not {model_name}"
    return None


def _stand_in(request: JobRequest, outputs: Sequence[str], step: int) -> str | None:
    """The output that the step must have if it is due to be skipped."""
    if (test := request.steps[step].skip_if) is None:
        return None
    named = {each.name: output for each, output in zip(request.steps, outputs, strict=False)}
    return named[test.use] if named[test.step].startswith(PASS) else None


def _truth_in(prompt: str) -> JobTruth:
    if fields := markers.JOB.last_in(prompt):
        return job_truth(*fields)
    return JobTruth(crc32(prompt.partition(_SEPARATOR)[0].encode()), 0.0, 0.0, 0)


def _output(world: World, job: JobTruth, instruction: str, fields: tuple[int, ...]) -> str:
    step, _, lives, tokens, _, nonce = fields
    start = verdict(instruction, job.seed, step, is_sound=lives == world.lives)
    start += markers.OUTPUT.seal(*fields)
    return start + write_filler(job.topic, max(0, tokens * CHARS_PER_TOKEN - len(start)), nonce)
