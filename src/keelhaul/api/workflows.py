"""Filling a job in from a workflow that the configuration names."""

from typing import Any

from keelhaul.config.schema import Config, Workflow
from keelhaul.jobs.bodies import StepBody
from keelhaul.jobs.problem import Problem

_AUTO = Workflow("auto", (StepBody(kind="chat"),), live=True)


def find_workflow(config: Config, name: object) -> Workflow | None:
    return next((workflow for workflow in config.workflows if workflow.name == name), None)


def chat_workflows(config: Config) -> dict[str, Workflow]:
    named = {workflow.name: workflow for workflow in config.workflows}
    named.setdefault(_AUTO.name, _AUTO)
    return named


def no_such_model(config: Config) -> Problem:
    detail = f"`model` must be `auto` or name a workflow. {known_workflows(config)}"
    return Problem(404, "model_not_found", detail)


def placeholder(name: str, *, has_tools: bool = False) -> Workflow:
    """For a workflow that has changed or gone. A repeat is compared without the steps of one."""
    return Workflow(name, (StepBody(tools=({},) if has_tools else None),))


def job_fields(workflow: Workflow) -> dict[str, Any]:
    """The fields of a job request that the workflow settles."""
    fields = {
        "workflow": workflow.name,
        "steps": workflow.steps,
        "deadline_s": workflow.deadline_s,
        "timeout_s": workflow.timeout_s,
        "prefer": workflow.prefer,
        "output_from": workflow.output_from,
    }
    return {name: value for name, value in fields.items() if value is not None}


def known_workflows(config: Config) -> str:
    names = ", ".join(workflow.name for workflow in config.workflows)
    return f"The configured workflows are: {names}." if names else "No workflows are configured."
