"""Filling a job in from a workflow that the configuration names."""

from typing import Any

from msgspec.structs import replace

from keelhaul.config.catalogue import catalogue_of
from keelhaul.config.schema import Config, Workflow
from keelhaul.jobs.bodies import StepBody
from keelhaul.jobs.problem import Problem

_AUTO = Workflow("auto", (StepBody(kind="chat"),), live=True)


def find_workflow(config: Config, name: object) -> Workflow | None:
    return next((workflow for workflow in config.workflows if workflow.name == name), None)


def chat_workflow(config: Config, name: str) -> Workflow | None:
    """What a chat's `model` means. A model's name is `auto` on that model alone."""
    if workflow := find_workflow(config, name) or (_AUTO if name == _AUTO.name else None):
        return workflow
    if name in catalogue_of(config.models).rank_by_name:
        return replace(_AUTO, steps=(replace(_AUTO.steps[0], models=(name,)),))
    return None


def chat_names(config: Config, tenant: str | None) -> list[str]:
    """All that a chat of this tenant may give as its `model`. An operator has no tenant."""
    listed = config.models_of(tenant)
    models = [model.name for model in config.models if listed is None or model.name in listed]
    return list(dict.fromkeys([*[each.name for each in config.workflows], _AUTO.name, *models]))


def no_such_model(config: Config) -> Problem:
    detail = "`model` must be `auto`, or name a workflow or a model that /v1/models lists."
    return Problem(404, "model_not_found", f"{detail} {known_workflows(config)}")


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
