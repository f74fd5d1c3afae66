"""Moves a finished output to another router, because its own has no slot or time for the grade.

It travels as its step's stem. If that is lost on the way, the step starts again.
"""

from msgspec.structs import replace

from keelhaul.routing.attempts import record
from keelhaul.routing.interface import Completion, Ending, Stem
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import Choice, Run, Step
from keelhaul.routing.server_choice import fitting


def as_stem(run: Run, output: Completion, ended_at: float) -> Stem:
    attempt = record.decision(run, ended_at, "moved", None)
    return Stem(output.text, run.model, ending=Ending(replace(output, text=""), attempt))


def as_run(step: Step, choice: Choice, stem: Stem, ending: Ending) -> tuple[Run, Completion, float]:
    """The request that wrote the stem, as if it had been made here, with its output and end."""
    task, made = step.job.task, ending.attempt
    step.ready_at = started_at = task.accepted_at + made.started_s
    step.attempts, step.options = step.attempts + 1, (record.option(step, choice),)
    run = Run(
        task,
        stem.model,
        made.server,
        choice.max_tokens,
        prompt_chars=step.prompt_chars,
        config=next(
            each for each in fitting.variants(step, choice.model) if each.name == stem.model
        ),
        # With any stem, a request teaches nothing about its server's speed.
        stem=Stem(stem.text[: made.stem_chars], stem.model),
        step=step,
        choice=choice,
        # This router may not hold its server.
        host=Server(made.server, choice.model, started_at),
        reason=made.reason,
        started_at=started_at,
        job_remaining_tokens=made.job_remaining_tokens,
        spread=0.0,
        predicted_rest=0.0,
        revise_at_chars=0.0,
        batch_size=made.batch_size,
        live=False,
    )
    return run, replace(ending.output, text=stem.text), task.accepted_at + made.ended_s
