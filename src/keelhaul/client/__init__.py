"""Keelhaul's Python client. docs/client.md is its manual."""

from keelhaul.client._async import AsyncClient
from keelhaul.client._blocking import Client
from keelhaul.client._errors import (
    ApiError,
    Busy,
    Denied,
    InvalidRequest,
    JobFailed,
    KeelhaulError,
    NotFound,
    OutcomeUnknown,
    Unavailable,
    WaitTimeout,
)
from keelhaul.client._images import image
from keelhaul.jobs.bodies import ForEachBody as ForEach
from keelhaul.jobs.bodies import MessageBody as Message
from keelhaul.jobs.bodies import RepeatBody as Repeat
from keelhaul.jobs.bodies import SkipIfBody as SkipIf
from keelhaul.jobs.bodies import StepBody as Step
from keelhaul.jobs.bodies import TextPartBody as Text
from keelhaul.jobs.bodies import UntilBody as Until
from keelhaul.jobs.view import CompletedStep, Draft, Job, PendingStep, SkippedStep

__all__ = [
    "ApiError",
    "AsyncClient",
    "Busy",
    "Client",
    "CompletedStep",
    "Denied",
    "Draft",
    "ForEach",
    "InvalidRequest",
    "Job",
    "JobFailed",
    "KeelhaulError",
    "Message",
    "NotFound",
    "OutcomeUnknown",
    "PendingStep",
    "Repeat",
    "SkipIf",
    "SkippedStep",
    "Step",
    "Text",
    "Unavailable",
    "Until",
    "WaitTimeout",
    "image",
]
