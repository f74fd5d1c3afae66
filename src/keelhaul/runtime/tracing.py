"""Turns OpenTelemetry spans on when the standard variables name a collector.

Spans show where each job's time went. They are off because they need a collector, and cost CPU:
3.2 to 3.5 ms a step against 2.9 to 3.2, or 3.1 to 3.4 with 1% sampled. Turn them on to trace jobs
together with their callers and model servers. See journal/agent-jobs.md.
"""

import functools
import logging
import os
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from keelhaul.runtime.spans import Spans

_log = logging.getLogger(__name__)
_ENDPOINTS = "OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT"


@functools.cache
def spans() -> "Spans | None":
    """This process's span recorder. Without one, the SDK is never imported."""
    if not any(map(os.environ.get, _ENDPOINTS)) or os.environ.get("OTEL_TRACES_EXPORTER") == "none":
        return None
    try:
        from keelhaul.runtime.spans import Spans
    except ImportError:
        # The variables are often set for every program on a machine, so this is no error.
        _log.warning("a collector is named, but spans need `pip install keelhaul[tracing]`")
        return None
    return Spans()
