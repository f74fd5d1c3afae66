"""Paths that a long-running process goes on using."""

import os
from pathlib import Path

from keelhaul.config.error import ConfigError


def anchored(path: Path) -> Path:
    """An absolute path that passes through no folder which it then leaves, as that may be removed.

    Links are kept unless a `..` leaves them, since they may come to lead elsewhere.
    """
    try:
        parts = path.absolute().parts
    except FileNotFoundError:
        raise ConfigError(f"{path} is relative to a working folder that was removed") from None
    found = Path()
    for part in parts:
        if part != "..":
            found /= part
        else:
            found = (Path(os.path.realpath(found)) if os.path.islink(found) else found).parent
    return found
