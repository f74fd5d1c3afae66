"""What a process does when its own code raises an error."""

import asyncio
import logging
import os
import traceback
from typing import Any, NoReturn

from keelhaul.jobs.problem import Problem

_log = logging.getLogger(__name__)
_STATEFUL = ("consensus", "disk", "executor", "gateway", "leader", "membership", "runtime")


def log_job_bug(error: Exception) -> None:
    """Logs an error that is confined to one job or one router."""
    _log.error("handling a job raised an error", exc_info=error)


def stop_process(error: BaseException | None) -> NoReturn:
    """Exits after an error that may have left replicated state half updated.

    Other nodes carry on.
    """
    _log.critical("stopping on an internal error", exc_info=error)
    os._exit(70)


def handle_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """An error from elsewhere, such as parsing a stranger's bytes, must not stop the process."""
    error = context.get("exception")
    if "future" in context and isinstance(error, ConnectionError) and not error.__traceback__:
        # uvloop leaves this unread if a TLS dial is reset just as it is cancelled.
        return
    frames = traceback.walk_tb(error.__traceback__) if error else ()
    modules = [frame.f_globals.get("__name__", "") for frame, _ in frames]
    prefixes = tuple(f"keelhaul.{package}." for package in _STATEFUL)
    if any(module.startswith(prefixes) for module in modules) and not isinstance(error, Problem):
        stop_process(error)
    _log.warning(context["message"], exc_info=error)
