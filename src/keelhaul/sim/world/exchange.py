"""The world as text: a server answers a prompt, and a client grades what was committed."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from zlib import crc32

from keelhaul.jobs.request import JobRequest
from keelhaul.sim.world import markers
from keelhaul.sim.world.skipping import PASS, verdict
from keelhaul.sim.world.spec import CHARS_PER_TOKEN, DEFAULT_MAX_TOKENS, World
from keelhaul.sim.world.text import write_filler
from keelhaul.sim.world.traffic import job_truth
from keelhaul.sim.world.truth import JobTruth, Pairing

_SEPARATOR = "\n\n"


@dataclass(slots=True)
class Answer:
    text: str
    tokens: int
    finish_reason: str
    score: float | None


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
    kind = world.kind_of(instruction)
    outcome = Pairing(world, job, step, kind, model, skill_drop).attempt(lives, nonce, max_tokens)
    fields = step, model, outcome.lives, outcome.tokens, crc32(prompt.encode()), nonce
    text = _output(world, job, instruction, fields)
    return Answer(text, outcome.tokens, outcome.finish_reason, outcome.score)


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
