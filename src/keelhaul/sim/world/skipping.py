"""Workflows that skip a revision when the check before it passes. Checks are sometimes wrong."""

from msgspec.structs import replace

from keelhaul.jobs.request import JobRequest, SkipIf
from keelhaul.sim.world.draws import normal_cdf, normals

# A server keeps no state, so the instruction itself tells it to give a verdict.
ASKS_FOR_VERDICT = " Begin with PASS or FAIL."
PASS, FAIL = "PASS ", "FAIL "
# These rates are assumed, not measured on real models.
_PASSES_SOUND_WORK, _PASSES_FLAWED_WORK = 0.9, 0.4
# Keeps these draws apart from those of the step's models, which are numbered from 1.
_VERDICT_DRAW = 255


def with_skips(request: JobRequest) -> JobRequest:
    """The same job, but each `revise` that follows a `check` is skipped if that check passes."""
    steps, work = list(request.steps), None
    for index, step in enumerate(request.steps):
        if work and (steps[index - 1].kind, step.kind) == ("check", "revise"):
            check = steps[index - 1]
            instruction, name = check.instruction + ASKS_FOR_VERDICT, f"check{index}"
            steps[index - 1] = replace(check, name=name, instruction=instruction)
            steps[index] = replace(step, skip_if=SkipIf(name, work, starts_with=PASS))
        if step.kind in ("solve", "revise"):
            work = f"work{index}"
            steps[index] = replace(steps[index], name=work)
    return replace(request, steps=tuple(steps))


def verdict(instruction: str, job_seed: int, step: int, *, is_sound: bool) -> str:
    """How an output begins. It is empty unless the instruction asks for a verdict."""
    if not instruction.endswith(ASKS_FOR_VERDICT):
        return ""
    draw = normal_cdf(normals(job_seed, 1 + step, _VERDICT_DRAW)[0])
    return PASS if draw < (_PASSES_SOUND_WORK if is_sound else _PASSES_FLAWED_WORK) else FAIL
