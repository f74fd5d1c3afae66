"""Turns OpenTelemetry spans on when the standard variables name a collector."""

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
