import itertools
from collections.abc import Iterator
from typing import Any

import click
import msgspec

from keelhaul.cli._remote import headline, one_line, print_json, print_table, remote
from keelhaul.client import AsyncClient, CompletedStep
from keelhaul.jobs.result import Decision
from keelhaul.jobs.spans import Activity, Span, Timing
from keelhaul.jobs.step_ids import item_id, title_of
from keelhaul.jobs.view import Step

_SHOWN_CHARS = 200
_FAILED = "failed the job"
_WITHOUT_A_SERVER = {
    "pending": "not committed",
    "skipped": "skipped",
    "completed": "given by the client",
}
_ACTIVITIES: dict[Activity, str] = {
    "running": "running",
    "discarded": "in discarded attempts",
    "failed": "in failed attempts, and waiting to retry",
    "judged": "being graded",
    "held": "waiting to try again for a better answer",
    "queued": "waiting for a slot",
    "client": "waiting for the client",
    "interrupted": "interrupted or moved",
    "overhead": "between steps",
    "unknown": "not recorded",
}


@click.command()
@click.argument("job_id")
@remote()
async def command(client: AsyncClient, job_id: str, as_json: bool) -> None:
    """Show what a job asked, where its time went, and why each step ran where it did."""
    job = await client.get(job_id, with_request=True)
    timing = await client.timing(job_id)
    if as_json:
        print_json(msgspec.to_builtins(job) | {"timing": timing})
        return
    click.echo(headline(job))
    if job.session is not None:
        due = "" if job.deadline_s is None else f", with {job.deadline_s:g} s left"
        click.echo(f"Session: {one_line(job.session)}{due}")
    request = job.request or {}
    if asked := request.get("input") or request.get("messages", [{}])[-1].get("content"):
        if isinstance(asked, list):
            asked = " ".join(part.get("text", "[image]") for part in asked)
        click.echo(f"Input: {_start_of(asked)}")
    _print_timing(timing, is_running=job.duration_s is None)
    asked_steps: Iterator[dict[str, Any]] = itertools.chain(
        request.get("steps", ()), itertools.repeat({})
    )
    # An error that one step caused begins with that step's title.
    culprit = job.error.message.partition(":")[0] if job.error else ""
    for number, (step, fields) in enumerate(zip(job.steps, asked_steps, strict=False), 1):
        title = f"\nStep {number}, {one_line(step.name or step.kind)}"
        has_failed = culprit.partition(",")[0] == title_of(number - 1)
        if (parts := step.rounds if step.items is None else step.items) is None:
            _print_step(title, step, fields, has_failed=has_failed)
            for span in timing.spans if step.status == "pending" else ():
                if span.step == number - 1:
                    click.echo(f"{span.from_s:.2f} to {span.to_s:.2f} s: {_words(span)}")
            continue
        word = "round" if step.items is None else "item"
        done = sum(part.status != "pending" for part in parts)
        state = f"{done} of {len(parts)} items" if word == "item" else f"{done} rounds"
        state += ", and none met its test" if step.exhausted else ""
        click.secho(f"{title}: {_FAILED if has_failed else step.status}, {state}", bold=True)
        _print_asked(fields)
        for place, part in enumerate(parts, 1):
            has_failed = culprit == title_of(item_id(number - 1, place - 1))
            _print_step(f"{title}, {word} {place}", part, {}, has_failed=has_failed)


def _print_timing(timing: Timing, *, is_running: bool) -> None:
    late = f", {timing.late_s:.2f} s past its deadline" if timing.late_s else ""
    click.echo(f"Time: {timing.total_s:.2f} s{' so far' if is_running else ''}{late}")
    for activity, seconds in timing.parts.items():
        click.echo(f"{seconds:10.2f} s {_ACTIVITIES[activity]}")
    if timing.obstacle:
        click.echo(f"Held up: {one_line(timing.obstacle)}")


def _words(span: Span) -> str:
    return _ACTIVITIES[span.activity] + (f" on {span.model}" if span.model else "")


def _print_step(title: str, step: Step, fields: dict[str, Any], *, has_failed: bool) -> None:
    if isinstance(step, CompletedStep) and step.model is not None:
        click.secho(f"{title}: {step.output_tokens} tokens from {step.model}", bold=True)
    else:
        click.echo(f"{title}: {_FAILED if has_failed else _WITHOUT_A_SERVER[step.status]}")
    if step.item is not None:
        click.echo(f"Item: {_start_of(step.item)}")
    _print_asked(fields)
    if isinstance(step, CompletedStep):
        if step.model is None:
            click.echo(f"Text: {_start_of(step.output)}")
        for call in step.tool_calls or ():
            click.echo(f"Called: {_start_of(f'{call.function.name} {call.function.arguments}')}")
        for decision in step.routing:
            _print_decision(decision)


def _print_asked(fields: dict[str, Any]) -> None:
    if "needs" in fields:
        click.echo(f"Needs: {_start_of(', '.join(fields['needs']) or 'no other step')}")
    if asked := fields.get("prompt") or fields.get("instruction"):
        click.echo(f"Asked: {_start_of(asked)}")


def _start_of(text: object) -> str:
    line = one_line(str(text)[: _SHOWN_CHARS + 1])
    return line if len(line) <= _SHOWN_CHARS else f"{line[:_SHOWN_CHARS]}..."


def _print_decision(decision: Decision) -> None:
    score = "" if decision.quality_score is None else f", scored {decision.quality_score:.2f}"
    score += f", with answer {decision.answer}" if decision.answer else ""
    if decision.queued_s:
        click.echo(f"It waited {decision.queued_s:.2f} s for a slot.")
    click.echo(
        f"{decision.started_s:.2f} to {decision.ended_s:.2f} s on {decision.model} at "
        f"{decision.server} ({decision.reason}): {decision.outcome}{score}"
    )
    if decision.stem_chars:
        click.echo(f"It went on from the first {decision.stem_chars} characters, written earlier.")
    if decision.judge:
        verdict = "gave no usable grade" if decision.quality_score is None else "graded it"
        click.echo(f"The judge, {decision.judge}, {verdict} in {decision.judged_s:.2f} s.")
    if decision.held_s:
        click.echo(f"It then waited {decision.held_s:.2f} s for a slot for another attempt.")
    if decision.options:
        click.echo(f"The job was expected to write {decision.job_remaining_tokens} more tokens.")
        print_table(
            "model, >confidence, >tokens, >seconds, >price",
            (
                (
                    option.model + (" *" if option.model == decision.model else ""),
                    f"{option.confidence:.2f}",
                    option.predicted_tokens,
                    f"{option.predicted_s:.1f}",
                    f"{option.price:.3g}",
                )
                for option in decision.options
            ),
        )
