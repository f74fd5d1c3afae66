"""Filling a job in from a workflow that the configuration names."""

from typing import Any

from keelhaul.config.schema import Config, Workflow
from keelhaul.jobs.request import StepRequest


def find_workflow(config: Config, name: object) -> Workflow | None:
    return next((workflow for workflow in config.workflows if workflow.name == name), None)


def stand_in(name: str) -> Workflow:
    """For a workflow that has been removed. A repeat is compared without its workflow's steps."""
    return Workflow(name, (StepRequest(),))


def job_fields(workflow: Workflow) -> dict[str, Any]:
    """The fields of a job request that the workflow settles."""
    fields = {
        "workflow": workflow.name,
        "steps": workflow.steps,
        "deadline_s": workflow.deadline_s,
        "timeout_s": workflow.timeout_s,
        "prefer": workflow.prefer,
    }
    return {name: value for name, value in fields.items() if value is not None}


def known_workflows(config: Config) -> str:
    names = ", ".join(workflow.name for workflow in config.workflows)
    return f"The configured workflows are: {names}." if names else "No workflows are configured."
