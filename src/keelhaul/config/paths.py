"""Paths that a long-running process goes on using."""

import os
from pathlib import Path

from keelhaul.config.error import ConfigError


def anchored(path: Path) -> Path:
    """An absolute path that passes through no folder which it then leaves, as that may be removed.

    Links after the last `..` are kept, since one of them may come to lead elsewhere.
    """
    try:
        parts = path.absolute().parts
    except FileNotFoundError:
        raise ConfigError(f"{path} is relative to a working folder that was removed") from None
    through = max((n for n, part in enumerate(parts, 1) if part == ".."), default=1)
    return Path(os.path.realpath(Path(*parts[:through])), *parts[through:])
