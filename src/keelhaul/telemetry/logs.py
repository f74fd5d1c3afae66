"""One JSON object a line on standard error.

Log with the standard library: `logger.info("took over", extra={"shard": 3})`.
"""

import logging
import os
import sys
from datetime import UTC, datetime

import msgspec

from keelhaul.config.addresses import without_queries

LEVEL_VARIABLE = "KEELHAUL_LOG_LEVEL"
MAX_FIELD_CHARS = 2_000

_BUILT_IN = {*vars(logging.makeLogRecord({})), "message", "asctime"}
# These fields are never written, in case a caller logs one by mistake.
_WITHHELD = {
    *("input", "instruction", "output", "prompt", "text", "body", "metadata"),
    *("token", "secret", "api_key", "authorization", "password"),
}


class _JsonLines(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        moment = datetime.fromtimestamp(record.created, UTC)
        fields: dict[str, object] = {
            "time": moment.isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node,
            "pid": record.process,
            "logger": record.name,
            "message": _plain(record.getMessage()),
        }
        for name, value in vars(record).items():
            if name not in _BUILT_IN:
                fields[name] = "[withheld]" if name in _WITHHELD else _plain(value)
        if record.exc_info:
            fields["exception"] = _writable(self.formatException(record.exc_info))
        return msgspec.json.encode(fields).decode()


def _plain(value: object) -> object:
    if value is None or isinstance(value, bool | int | float):
        return value
    if isinstance(value, list | tuple | set | frozenset):
        return [_plain(item) for item in value]
    return _writable(str(value)[:MAX_FIELD_CHARS])


def _writable(text: str) -> str:
    return without_queries(text).encode(errors="replace").decode()


def configure_logging(node: str) -> None:
    """Send every logger's records, and warnings, to standard error. Safe to call again."""
    handler = logging.StreamHandler(sys.stderr)
    handler.setFormatter(_JsonLines(node))
    wanted = os.environ.get(LEVEL_VARIABLE, "info").upper()
    level = logging.getLevelNamesMapping().get(wanted)
    logging.basicConfig(level=level or logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
    if level is None:
        logging.warning("%s is not debug, info, warning or error; using info", LEVEL_VARIABLE)
